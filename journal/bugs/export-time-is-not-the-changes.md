# An export's time was not the change's

- **Found by:** A model tester, in a browser.
- **How it shows:** For a transaction, the console showed the commit time, and CSV, JSON and `recant audit` showed each version's. So an export's times could run backwards, and one pasted into `from` missed its own change.
- **Cause:** Each form made its time from the version.
- **Fix:** `change.CommitOf` gives the time in a change, a transaction's reply and a conflict's path, in every format. CSV ends with `txn`. Any node may write any page of a signed export, so that gets the column only if it begins after the finalize, and its cursor says which. Records and summaries have [their own page](summary-first-misses-its-change.md).
- **Test:** testdata/commits.txtar in internal/tools/cli, `console.TestAPartitionIsAddedAndATransactionIsShownWhole` and `evidence.TestACSVExportKeepsTheColumnsThatItBeganWith`. The specification took a record's time from its change, and now checks each against its own rule.
