# `import --overwrite` brought back records that were deleted while it ran

- **Found by:** A tester (a model).
- **How it showed:** A clerk deleted about 800 of 60,000 records during an import. 51 to 62 came back with no `--recreate`, and their rows counted as written.
- **Cause:** The importer looked a batch's records up, and sent the rows of live ones with `overwrite`, which also passes on a deleted record.
- **Fix:** The row also carries `if_new`, so its leader refuses it on a deleted record. An `if_version`, or a transaction's check, would have needed no new format. But either declares the old version as read, so an import that mends a bad value would be flagged by its undo. Either would also fail a row whose record was only edited.
- **Cost:** The pair of conditions is part of format 6, and `Routes` says when it is taken. Until an upgrade is finalized the race remains, as a leader of release 0.5.0 has no such condition.
- **Test:** `TestARecordDeletedDuringAnOverwriteStaysDeleted`, and `TestAnOverwriteWorksUntilTheUpgradeIsFinalized`, in internal/tools/importer.
