# The undo of archived transactions on large records hardly moved

- **Found by:** A model tester.
- **How it showed:** After 90 s, 64 of 320 keys were reverted, and half of the scans of their prefix had failed on its locks.
- **Cause:** A fragment is repeated for each record that it needs from the archive. Past 16 MiB all fetched records were dropped, so one that needed more never had them all. A bundle had no bound on bytes.
- **Fix:** `store.Fetching` keeps a fragment's records until it ends. A bundle has at most 1.5 MiB of archived values, and 48 of them.
- **Cost:** More commits. The bound on bundles needs format 4.
- **Tests:** `store.TestAFragmentGetsAllThatItNeedsOfTheArchive`.
- **Limit:** A small value may be stored as a delta on a large one. A unit of 1,000 such keys in one group has its leader hold all the large ones at once. That was not run at size.
