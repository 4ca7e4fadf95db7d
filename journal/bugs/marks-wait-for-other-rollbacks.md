# marks-wait-for-other-rollbacks

- **Found by:** A model tester, on release 0.3.0.
- **Showed as:** A record built on a large rollback's bad value had no mark for as long as small rollbacks followed one another.
- **Cause:** A large rollback took no step until its node had decided nothing for 2 seconds.
- **Fix:** It takes the step anyway after 8 seconds.
- **Cost:** Old rollbacks take some time from a long undo. All of them together still have one share of the time for tracing.
- **Test:** `TestALargeRollbackMarksLateWritesWhileOthersKeepDeciding`.
