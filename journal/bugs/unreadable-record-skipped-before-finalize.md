# Before the finalize, a recovery still skipped a record that it could not read

- **Found by:** The model that fixed [the same bug in format 4](recovery-skips-unreadable-rollback.md), by reading.
- **How it showed:** If a rollback's record stayed unreadable for a minute of the repair, the rollback said `complete` though reverts were lost.
- **Cause:** The row that defers a record is new in format 4, and 0.3.0 could not divide it at a split.
- **Fix:** A recovery now [finalizes the upgrade](recovery-does-not-finalize.md), so the record is deferred. One with no loss may still run on mixed builds, and its repair then waits for the record without limit. That also ends a recovery which could not write an unreadable sign-in policy, and so never gave its operator a token.
- **Cost:** On mixed builds, every shard stays shut while such a record heals. If its last copy is lost meanwhile, it takes a new plan.
- **Tests:** The cases `format3` of `TestARollbackThatARecoveryCouldNotReadIsMendedBeforeItIsShown` and `TestARecoveryEndsThoughOldOrdersAreUnreadable`, in internal/verify/sim, and `repair.TestBeforeTheFinalizeAnUnreadableRecordIsStillMended`.
