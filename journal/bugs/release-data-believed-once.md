# A folder from 0.1.0 could not prove whose it was

- **Found by:** The model that labelled the folders, and a model tester who read that fix.
- **How it showed:** At its first start after the upgrade, a node opened another cluster's `data/`, or believed a damaged `node.json`. Entries with equal terms could stop the sound nodes.
- **Cause:** That release wrote no owner in `data/`, and no checksum in `node.json`.
- **Fix:** After the roll call, and before it takes any part, the node compares both with its peers': the facts of the layout, each group's position and chain, and an entry of its log. One that is outvoted waits and says why. It also checks its own keys, and the cluster that its control group's row names. What is left is a shard's only disk, or most of them, in a cluster whose layout never changed: nothing in those bytes differs from the node's own.
- **Cost:** The upgrade opens each store twice. A node that starts late waits for half of a group's other replicas.
- **Test:** `TestTheFirstStartAfterAnUpgradeRefusesAnotherClustersData`, `TestTheFirstStartAfterAnUpgradeRefusesADamagedIdentity` and `TestALoneNodeFromFormat1RefusesDataThatNamesAnotherCluster`. `TestALoneNodeFromFormat1RefusesAnotherClustersWholeData` shows what is left, and is expected to fail.
