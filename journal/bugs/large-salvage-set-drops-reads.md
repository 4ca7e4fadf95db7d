# The rows of a large salvaged set lost their reads of each other

- **Found by:** A model tester, on real processes.
- **How it showed:** A rate and 300 premiums came back as one set, in four transactions. An undo of the rate left 226 premiums, in no list.
- **Cause:** A salvage leaves out reads within a set, which is undone whole. But the import divides a set that passes a transaction's limits.
- **Fix:** A row of a set names its lost version. If the import divides the set, each row declares that, and so is a conflict of the recovery.
- **Cost:** Every row of such a set is to be reviewed.
- **Test:** `importer.TestTheRowsOfADividedSetDeclareTheirLostVersions`.
