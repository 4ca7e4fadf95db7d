# One lagging follower could have its two healthy peers killed for want of memory

- **Found by:** the model that ran the drill on 18 machines, each node limited to 1.3 GiB.
- **How it showed:** in both attempts to load 22 million records, Linux killed two nodes that shared groups. A heap profile from a second before had 311 MB of a leader's entries, against 46 MB on another node.
- **Cause:** while a peer fetched a copy or entries, its source kept eight times the usual 128 MiB of log in memory, whatever memory it had.
- **Fix:** that is held to an eighth of the heap's limit. [The log on disk](../catching-up.md) serves the rest.
- **Cost:** on a small node, a follower that has just caught up may have to do so again.
- **Test:** `TestALaggingPeerCannotFillASmallHeapWithLog` in internal/replication/replica.
