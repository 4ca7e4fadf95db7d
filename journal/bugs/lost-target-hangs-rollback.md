# A rollback of listed changes never ended once one was lost

- **Found by:** A model tester, on real processes.
- **How it showed:** Resumed after a recovery, it stayed `running` and logged "no such version". The target that had survived kept its bad value.
- **Cause:** `Set.Candidates`, through which deciding, linking and tracing find their targets, failed on a listed version that the group lacked.
- **Fix:** It passes over that version.
- **Cost:** None.
- **Test:** `TestARollbackOfListedChangesEndsThoughOneIsLost`, in internal/verify/sim.
