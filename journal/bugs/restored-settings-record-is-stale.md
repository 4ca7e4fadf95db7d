# A restored cluster's records described the old one's nodes and settings

- **Found by:** A model tester, before release.
- **How it showed:** `_cluster/settings` named an archive that the new cluster did not have, and `_cluster/node/n1` called an active node removed.
- **Cause:** The control group records only what has changed since the first layout, and a restored cluster's first layout is not what its history says.
- **Fix:** Until it has recorded anything, it replaces each such record that names another cluster. A node that it lacks is recorded as removed.
- **Cost:** Two short scans when a cluster that has recorded nothing elects a control leader.
- **Test:** `TestARestoredClusterRecordsItsOwnNodesAndSettings`.
