# A restore in flight at a finalize brought back a bad value

- **Found by:** A model tester, on three real nodes that went from 0.3.0 to 0.4.0.
- **How it showed:** Reviewers restored conflicts one by one while the operator finalized. Each call in flight wrote a tainted value, and stayed resolved with no mark.
- **Cause:** The finalize to format 4 changed the rules of the trace while nodes ran. The new trace knows a restore by the old rules only by its commit time, which must be below a moment that is fixed at the change. A restore that was drafted before that moment could commit after it. Linked restores and a job's last chunk had the same window.
- **Fix:** The rules [no longer change while any node runs](../two-formats.md). A draft lives in memory, so none outlasts the stop. What does outlast it has its commit time already: an entry in a log's tail, or a transaction whose anchor has decided. The moment is fixed later, above every group's confirmed stamp. The finalize to format 5 changes no rule for a started rollback.
- **Not built:** Checking the rules again under the write lock. That guards a change which no longer happens.
- **Left:** What release 0.4.0 already hid in this way stays hidden, as history does not say by which rules a restore was drafted. The changelog says what to audit.
- **Test:** `TestARestoreUnderWayAtTheUpgradeHidesNoBadValue` in internal/verify/compat/upgrade, with single and linked restores. The tester's script still hid 3 values of 327 on 0.4.0. A copy that goes through `--upgrade` hid none of 1,090, in three runs.
