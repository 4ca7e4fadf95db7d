# Importing a salvage brought back half of a transfer

- **Found by:** A model tester.
- **How it showed:** One of a lost transfer's two accounts had been edited since. With `--skip-bad-rows`, the import wrote only the other.
- **Cause:** Rows did not say which transactions they came from.
- **Fix:** The salvage names each set of rows that its transactions join, in `together`. The import checks a set whole, and commits it as one transaction, so that it is also undone as one. A row that cannot be read may belong to any set, so it fails them all.
- **Cost:** An import holds such rows in memory until the end of the file. Release 0.3.0's command line refuses them.
- **Limit:** A set past a transaction's limits is written in several. If an edit arrives between two of those, the rest fail with an error that says the set is divided.
- **Tests:** `salvage.TestRowsThatTransactionsJoinAreOneSet`, `importer.TestASetOfRowsIsWrittenWholeOrNotAtAll` and `importer.TestASetThatNoTransactionCanHoldIsWrittenInSeveral`.
