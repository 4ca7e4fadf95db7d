# late-taint-never-marked

- **Found by:** A model tester, on release 0.1.0.
- **Showed as:** Two days after a rollback, or after its cancel, a write that declared a read of a bad value got no `open_conflicts`.
- **Cause:** Following ended a day after the last flag, and never began for a cancelled rollback.
- **Fix:** Complete and cancelled rollbacks are followed for good. A cancelled one whose search was unfinished rests for 40 seconds first.
- **Cost:** Every old rollback costs two calls to each group for each shared window, and is taken up by each new leader. Those from release 0.1.0 catch up once, in turn. A cancelled rollback's search is finished in the background.
- **Test:** `TestWritesOnABadValueAreMarkedDaysLater`, `TestWritesOnABadValueAreMarkedAfterACancel`.
