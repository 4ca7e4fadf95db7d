# An import's check passed rows that a node refuses

- **Found by:** A tester (a model).
- **How it showed:** A file with an intent of 5 KB, or an intent on a row with `together`, passed `--dry-run` and was written in part. So was one with `if_clean` on a marked record or beside `resolves`, or a set that named two rollbacks.
- **Cause:** The check shared the node's `prepareMember`, and these are checked outside it.
- **Fix:** The check calls the node's check of an intent, and looks for marks on a row's record, reads and read sets. A set takes no intent, as it may be written in parts, and a replay of each would run the whole function again. Marks in scans are left to the write.
- **Cost:** One more read for rows with `if_clean`.
- **Test:** `TestTheCheckFindsWhatANodeWouldRefuse`, in internal/tools/importer.
