# A new disk reopened the first key for cursors

- **Found by:** A model tester, on [the fix that keeps cursors for a day after the finalize](restart-after-finalize-voids-cursor.md).
- **How it showed:** A cluster from 0.3.0 was upgraded and finalized, and then its authority was replaced. Every node refused a cursor of the first key, until one got a new disk. That node accepted it, also after a restart.
- **Cause:** `node.json` keeps the layout with which the node began. On an empty disk the node went by that, took the finalize to be yet to come, and so began a new day of grace.
- **Fix:** A node notes a grace only once the control group has told it that the finalize is yet to come. A node that joins is always given a grace with a date, which no new disk can renew.
- **Cost:** A node that gets a new disk during the grace refuses the earlier cursors, unless it joined during it. So does one that first reaches the control group, with this build and this authority, after the finalize. Such a scan must start again.
- **Left:** A node that noted a grace, and was down at the finalize or goes back to a disk from before it, counts its day from when it hears of the finalize. An authority from after the finalize still ends that.
- **Test:** `TestANewDiskDoesNotReopenTheFirstKey`, in internal/verify/sim.
