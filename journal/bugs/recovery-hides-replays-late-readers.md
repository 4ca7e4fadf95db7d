# A recovery hid a replay's late readers

- **Found by:** a tester (a model).
- **Showed:** After another group was recovered, a letter that had read a replayed record's old value was not listed.
- **Cause:** The gap took the one row that says a rollback has sways.
- **Fix:** After any gap, the trace asks for sways without that row. Only release 0.5.0 writes them. [The design](../replay-only-conflicts.md) has the reasons.
- **Cost:** In a cluster with a gap, each step of a trace asks every group once more.
- **Test:** `sim.TestALateReaderIsTaintedAfterTheRollbacksOwnGroupIsSetBack`.
