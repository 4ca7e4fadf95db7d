# After a split on added nodes, the heirs returned to the small disks

It is what remains of [added-nodes-never-relieve-split](added-nodes-never-relieve-split.md).

- **Found by:** A model tester, on processes with small disks.
- **How it showed:** Three nodes held a group of 29 MiB with 4 MiB to spare. It moved to three added nodes and was split, and within 4 s half of the heirs' replicas were back on the old nodes. After 5 MB of writes, one heir refused all writes, while the new nodes had over 310 MiB free. Nothing was lost.
- **Cause:** `balanceReplicas` (internal/control/plan/balance.go) evened out counts of groups, whatever the disks' sizes, and nothing moved a group off a full disk. Each heir takes all of its parent's history along.
- **Fix:** [Placement by bytes](../placement-by-bytes.md). Asking whether the group fits would not have done, as it did fit.
- **Test:** `TestHeirsStayOffDisksThatAreAboutToFill`, in internal/verify/sim.
