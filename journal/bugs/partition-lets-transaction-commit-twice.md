# A transaction committed twice, once a prefix that it only checked was partitioned

- **Found by:** A model tester, on real processes.
- **How it showed:** A keyed transaction checked `freeze/{c1}` and wrote `wallet/{c1}`. After `freeze/` was partitioned, its repeat committed again and erased a later edit.
- **Cause:** Across groups, the outcome is kept with the least key written. In one partition it is looked for under the least key of all. The two also digest a single-use request differently, and order the versions differently.
- **Fix:** A partition's judge also looks for the row that an attempt across groups would have left. A repeat's versions are read from history. The rows stay as they were, so both releases find them during an upgrade.
- **Cost:** One more look-up for a keyed transaction whose least key is only checked.
- **Test:** `TestATransactionCommitsOnceThoughAPartitionUnitesItsKeys`, in internal/verify/sim.
