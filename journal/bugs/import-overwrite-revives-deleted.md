# An import with --overwrite brought back deleted records

- **Found by:** A model tester.
- **How it showed:** A table was imported again with `--overwrite` after a clerk had deleted one of its records. The record came back, though the manual reserves that for `--recreate`.
- **Cause:** Only rows that create, or that name an exported version, were checked for a deletion. One line of `TestARerunLeavesDeletedRecordsDeleted` expected that, against the manual, and now gives `--recreate`.
- **Fix:** Rows that overwrite because of the flag are checked too. An item that says `overwrite` itself is sent as it is.
- **Cost:** Such an import reads each record once more, unless it has `--recreate`. The effect on its rate was not measured.
- **Limit:** An overwrite has no condition, so it replaces a deletion that lands between that last read and its write, as it would an edit.
- **Tests:** `importer.TestAnOverwriteRevivesARecordOnlyIfAsked`.
