# After a finalize, a quiet cluster could leave newly opened conflicts unmarked

- **Found by:** A model tester, on the fix of [finalize-marks-settled-records](finalize-marks-settled-records.md).
- **How it showed:** In 5 of 38 clusters, reads marked only 300 of 600 open keys, until somebody listed the conflicts.
- **Cause:** A group waited for the new trace to pass the old one's watermark. But a trace rests after the last change to a record, which can be short of that.
- **Fix:** It has caught up once the group has no such change in between. Until then it does not sleep through later changes.
- **Cost:** One look at history for each save until then.
- **Test:** `TestATraceThatRestsAfterTheLastChangeHasCaughtUp`, in internal/conflict/index. `TestAQuietClusterMarksWhatItsNewTraceOpens`, in internal/verify/sim, fails without either half of the fix.
