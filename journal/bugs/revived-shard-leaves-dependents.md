# Changes that were built on a revived shard's lost writes stayed unmarked

- **Found by:** A model developer, as what remains of [lost-majority-needs-whole-restore](lost-majority-needs-whole-restore.md).
- **How it showed:** One of a shard's replicas is down while the other two take writes, and those two are then destroyed. After the vouch, a snapshot shows another shard's change without the version that it read. On real processes, a rollback that had ended meanwhile still said that 40,000 keys were reverted, though 5,631 of those reverts were lost. A new rollback with the same selector reverted exactly those, but only because the job had written nothing since.
- **Cause:** The writes are on no disk that is left, and the other shards' history is never deleted. Any vouch that gives up writes has the same effect. It takes the loss of most of a shard's disks, which `durable-writes` excludes.
- **Fix:** The loss is a [gap](../gaps.md), which replies name. Changes that declared a read of a lost version are listed as conflicts. A rollback that lost reverts is paused with true counts, and resumes with its cut.
- **Left:** A causal token leaves no trace in the change that carried it, so undeclared dependents cannot be found.
- **Test:** `TestWhatWasBuiltOnALostWriteIsListedAsAConflict` and `TestARollbackWhoseRevertsAreLostIsPausedAndResumesWithItsCut`, in internal/verify/sim.
