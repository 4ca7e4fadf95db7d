# The undo of archived transactions on large records hardly moved

- **Found by:** A model tester.
- **How it showed:** After 90 s, 64 of 320 keys were reverted, and half of the scans of their prefix had failed on its locks.
- **Cause:** A fragment is repeated for each record that it needs from the archive. Past 16 MiB all fetched records were dropped, so one that needed more never had them all. A bundle had no bound on bytes.
- **Fix:** `store.Fetching` keeps a fragment's records until it ends. A bundle has at most 1.5 MiB of archived values, and 48 of them.
- **Cost:** More commits. The bound on bundles needs format 4.
- **Tests:** `store.TestAFragmentGetsAllThatItNeedsOfTheArchive`.
- **Later:** This fix made a leader [hold the large values that small ones are built from](small-archived-values-hold-large-ones.md).
