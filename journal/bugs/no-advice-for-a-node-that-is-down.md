# The status gives no advice for a node that is down

Fixed.

- **Found by:** A model tester, on the console's Cluster page, with no shard available.
- **Cause:** Advice came only from replicas that wait for an operator. The command line had one sentence of its own, on rebuilding, which it printed even when nothing could be rebuilt.
- **Fix:** The status names the nodes. It then counts the shards that have stopped, or says when the replicas will be rebuilt, or how to remove a dead node.
- **Turned down:** Naming `recant cluster recover`. A node that is cut off sees the same as one whose peers have burned, so the advice is to ask another node, and then read the runbook.
- **Cost:** `advice` is no longer empty while a node is down. Three tests took any advice for a certain one, and now look for theirs.
- **Test:** `sim.TestTheStatusAdvisesOnNodesThatAreDown`.
