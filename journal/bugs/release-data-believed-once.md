# A folder from 0.1.0 cannot prove whose it is (open)

- **Found by:** The model that labelled the folders, and a model tester who read that fix.
- **How it showed:** At its first start after the upgrade, a node opens another cluster's `data/`. The guards on copies and drops still hold, but entries with equal terms can stop sound nodes.
- **Cause:** That release wrote no owner in `data/`, and no checksum in `node.json`.
- **Fix:** None yet. The upgrade's roll call could compare what the nodes hold.
- **Cost:** None.
- **Test:** `TestTheFirstStartAfterAnUpgradeRefusesAnotherClustersData`, which is expected to fail.
