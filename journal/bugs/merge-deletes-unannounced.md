# Merge deleted a record without saying so

- **Found by:** A model tester, in a browser.
- **How it shows:** For a linked record that the bad job had created, the dialog showed one field going, and counted only the other deletions. The command line showed no deletions for a bulk merge.
- **Cause:** Only a restore's outcome was looked at for a deletion.
- **Fix:** Any action that leaves no value says that it deletes the record, as do `conflicts show` and a job's counts.
- **Test:** `console.TestEachRecordsFateIsShownBeforeConfirming/own`, and testdata/commits.txtar in internal/tools/cli.
