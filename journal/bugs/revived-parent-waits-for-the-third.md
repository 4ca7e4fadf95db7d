# A revived parent's shards wait for the third replica

- **Found by:** A model tester, on real processes, checking [the fix for revived parents](split-hides-writes-since-partial-vouch.md).
- **How it showed:** Two replicas got a wrong vouch for disks from before a split, and served. When the control group returned without the third replica, their shards answered `unavailable`. No advice named a node, and no vouch helped. The same held when the third returned with an empty disk.
- **Cause:** The vouched nodes make heirs from the parent only once a whole replica of an heir has shown another history. Until then the parent may be a mere old copy. With the third's disk away, nobody can show that.
- **Fix:** A recovered cluster is in a new [epoch](../epochs.md), and takes no layout from the old one. So it never learns of the split, and waits for nobody.
- **Test:** `TestWritesSinceARecoveryOutlastAnEarlierSplit` in internal/verify/sim.
