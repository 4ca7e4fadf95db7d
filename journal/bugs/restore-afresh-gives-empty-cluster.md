# A restore that was started afresh made an empty cluster

- **Found by:** A model tester, before release.
- **How it showed:** The last step of a prepared restore failed among its renames. The operator deleted `prepared.history` and ran it again. It exited 0, and every record was missing.
- **Cause:** A store that was missing from `prepared.history` counted as moved, and the folders in `finished.cluster` still had the empty stores that they were made with.
- **Fix:** Those are deleted first, and a node with no store fails the restore. `--prepare` is refused while there is a `finished.cluster`.
- **Cost:** None.
- **Test:** `TestARestoreWhoseHistoryWasDeletedMakesNoEmptyCluster`.
