# A recovery hung for good on a node that lost power just after its freeze

- **Found by:** `TestGapSeeds`, in one of its first 150 seeds.
- **How it showed:** The node that had taken the call did not stop when it was asked to, long after a second attempt had recovered the cluster.
- **Cause:** Applying a plan outlives its caller, and the comparison of the frozen disks had no time limit of its own. So that attempt neither ended nor thawed the other nodes.
- **Fix:** The comparison has 10 s for each 64 nodes, and more among slow ones.
- **Cost:** None.
- **Test:** `drive.TestANodeThatFallsSilentAfterItsFreezeLeavesNoOtherFrozen`.
