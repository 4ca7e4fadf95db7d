# A cancelled rollback could be resolved as of a moment when it was still deciding keys

- **Found by:** A model tester, in the code.
- **How it showed:** In the simulation, groups with slow disks reverted keys after the version of the record that said `cancelled`, and a job with that `as_of` was accepted.
- **Cause:** Resolves and jobs looked only at the record, which is written before the groups hear of the cancel.
- **Fix:** Both first make sure that every group has stopped, and a job's `as_of` must cover the last decision.
- **Cost:** One more call to each targeted group, for a cancelled rollback only.
- **Test:** `sim.TestAJobNeedsAMomentAfterACancelledRollbacksLastDecision`. The single resolve has no test of its own.
