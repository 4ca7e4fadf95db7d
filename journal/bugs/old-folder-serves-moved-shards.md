# A sole replica from an old folder served shards that had moved

- **Found by** a model tester, with `--replicas 1`. The node gave stale reads and acknowledged writes for as long as it ran.
- **Cause.** Its layout named no other node, so it asked nobody, and it refused the links of nodes that it did not know.
- **Fix.** Members bring the layout to nodes that they miss, and to dead and empty ones. A doubtful sole voter waits 2 s for that, and stays doubtful if the layout has let it go.
- **Cost.** With one replica, a node serves 2 s later after a reboot.
- **Left.** If no member can reach it, it still serves. Nothing on the node tells that case from a plain reboot, and to wait for ever would stop every cluster of one node.
- **Test.** `TestASoleReplicaFromAnOldFolderServesNoShardThatHasMoved`.
