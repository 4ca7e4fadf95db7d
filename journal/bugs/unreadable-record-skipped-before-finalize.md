# Before the finalize, a recovery still skips a record that it cannot read

- **Found by:** The model that fixed [the same bug in format 4](recovery-skips-unreadable-rollback.md), by reading.
- **How it shows:** If a rollback's record stays unreadable for a minute of the repair, the rollback can say `complete` though reverts were lost.
- **Cause:** The row that defers a record is new in format 4, and 0.3.0 could not divide it at a split.
- **Fix to try:** Before format 4, go on waiting unless the plan says that no disk has that history.
- **Test:** `TestBeforeTheFinalizeAnUnreadableRecordIsStillMended`, in internal/system/repair, is expected to fail.
