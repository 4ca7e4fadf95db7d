# A folder from 0.1.0 could not prove whose it was

- **Found by:** The model that labelled the folders, and a model tester who read that fix.
- **How it showed:** At its first start after the upgrade, a node opened another cluster's `data/`, or believed a damaged `node.json`. Entries with equal terms could stop the sound nodes.
- **Cause:** That release wrote no owner in `data/`, and no checksum in `node.json`.
- **Fix:** After the roll call, and before it takes any part, the node holds its folder against all that can tie it to a cluster:
  - Its peers': the facts of the layout, each group's position and chain, and an entry of its log. Numbers alone settle no difference, as most folders may be foreign. Both sides wait, unless boot marks speak for the larger alone, or a running peer has history in common with the node.
  - Its boot mark, whose name has the cluster and the node, and which holds the log's random lineage. Until a reboot, that gives away another log even with no peer.
  - Its own keys, and the cluster named by the layout's row, by `_signin`, or by a restore's record. A restored cluster has its ancestors' records too, so the last two count only on a node that can see that its own cluster has no such record.
- **The last case:** Every replica of the node's groups has foreign data, no mark speaks against it, and none of those names is there to read. A mark says nothing after a reboot, or of a store that was exchanged without its log. The node cannot tell. Release 0.1.0 wrote the cluster's ID in `data/` only in those three places, and no key, signature or certificate: checkpoints are not stored, and a token's record has no signature. So this node's own cluster, given the other's requests at the same times, could have written the very same bytes, so data that nothing ties to the cluster waits until an operator creates `data/accept-data` on one of its replicas. A file, unlike a flag, needs no restart, and is the same under systemd and `recant local`. The age of the certificates proves nothing, since they can be replaced, a restore brings older history, and clocks may be wrong.
- **Cost:** The upgrade opens each store twice. A node waits for all that share its groups, or for one that runs. After a reboot, a cluster whose records never name it needs the operator's word, and one foreign folder holds up its peers until it is mended or stopped and left out.
- **Test:** `TestNumbersAloneDoNotSettleWhoseDataIsForeign`, `TestBootMarksGiveAwayForeignDataThatNoPeerContradicts`, `TestALoneNodeFromFormat1GoesByTheClusterThatItsRecordsName` and their neighbours in `internal/node`. `TestDataThatNothingTiesToTheClusterWaitsForAnOperator` has the last case.
