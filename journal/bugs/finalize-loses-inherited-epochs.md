# Only one node learnt which epochs a finalize had reserved

- **Found by:** A model tester, in [the fix of a restored cluster's numbers](restored-cluster-reuses-recovery-number.md). It was never released.
- **How it showed:** A cluster that 0.3.0 had restored was finalized, and recovered from a follower. The recovery was numbered 1 again.
- **Cause:** Nodes hear of a layout as a list of changes, which lacked the new field.
- **Fix:** The list has it.
- **Cost:** None.
- **Tests:** `recovery.TestEveryNodeHearsOfTheEpochsThatAFinalizeReserves`.
