# A rollback that a recovery could not read stayed complete

- **Found by:** A model tester, on real processes.
- **How it showed:** A recovery lost 20 of 40 reverts while the only whole copy of the rollback's record was down for over a minute. Afterwards the rollback said `complete`, with 40 reverted.
- **Cause:** The repair dropped a record that stayed unreadable, and nothing came back to it.
- **Fix:** The record's group notes it as deferred, before any shard serves. It is then neither shown nor given a task. The leader of repairs runs the same steps on it once it can be read. That covers rollbacks, resolutions, suspensions and the sign-in policy.
- **Cost:** A new kind of row, in format 4. A node asks each group once after a recovery whether it has such rows. The list of rollbacks fails while one on its page is deferred.
- **Left:** Before format 4 there is no place for the note, so [the repair waits](unreadable-record-skipped-before-finalize.md). One that an earlier recovery passed over is repaired only by the next.
- **Test:** `TestARollbackThatARecoveryCouldNotReadIsMendedBeforeItIsShown`, in internal/verify/sim.
