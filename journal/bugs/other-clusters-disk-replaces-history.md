# Another cluster's disk replaced the history

Also `old-clusters-disk-overwrites-majority`.

- **Found by** a model tester, on release 0.1.0.
- **Showed as** one node of three, started on the `data/` of a rehearsal or of the cluster before a restore, winning the elections and sending its history to the sound two. Just before the fix the sound two kept their history, but stopped as contradicted.
- **Cause:** nothing in `data/` said whose it was, and a doubtful replica takes its own log for a part of the group's.
- **Fix:** `data/`, the store and the log each have a label with the cluster and the node, and a start refuses any other (`internal/node/label.go`). Unlabelled data is taken only beside a `node.json` from the release. A damaged replica now also has its copy's source check its chain.
- **Cost:** three small files. A folder from the release has no label at the very first start of this build, so it is [compared with its peers](release-data-believed-once.md) instead.
- **Tests:** `TestANodeOpensOnlyItsOwnData`. `TestALoneNodeFromFormat1RefusesAnotherClustersWholeData` shows what is left, as `release-data-believed-once`, and is expected to fail.
