# After a cut, a node of a large cluster could stay unable to call the others

- **Found by:** the model that looked into an older run on 991 machines, where a driver could not reach healthy nodes.
- **How it showed:** only in a model of one busy core: 10 s after a cut had healed, the node reached 51 of 399 others. No run at that size was made.
- **Cause:** first dials go 64 at a time, but a connection that had failed dialled again by itself. Hundreds of handshakes shared the core, and nearly all timed out and began again.
- **Fix:** those go 64 at a time too, in turns of their own.
- **Cost:** with over 64 nodes silent, one that returns may be dialled some seconds later, unless it connects first.
- **Test:** `TestOneCoreReachesALargeClusterAgainAfterACut` in internal/replication/peer.
