# Verify passed a missing index row for archived history

It was what remained of [wrong-index-passes-verify](wrong-index-passes-verify.md).

- **Found by:** A model developer, by reading, and then reproduced in the store's tests.
- **How it showed:** A replica that lacked such a row passed the check, though an audit or an undo through it would be short.
- **Cause:** Rows were compared only with the history on the disk.
- **Fix:** `verify` and checkpoints compare heads and index rows, packed or not, with all the history that they read. An archived head's record comes from its kit.
- **Cost:** They read archived change records a second time, and look up each change's rows.
- **Left:** The scrub compares only local history. The same edit to the tables of every replica [still passes](verify-passes-wrong-rows.md): they do not follow from history, so there is nothing else to hold them against.
- **Test:** `TestAMissingIndexRowForArchivedHistoryIsDamage`, in internal/store.
