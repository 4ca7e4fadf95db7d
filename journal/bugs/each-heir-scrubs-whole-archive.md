# Every heir scrubbed all of its parent's bundles

- **Found by** a model tester, who counted downloads after one group had become eight.
- **Showed as** 8.0 downloads of each bundle in a pass. It is now 1.0.
- **Cause:** each heir lists its ancestors' bundles, and read all that it listed.
- **Fix:** the heirs that share a bundle have adjacent shards. Each asks the leader of the group before it which of its next bundles that one lists too, and leaves those to it. With no answer, it reads them.
- **Not chosen:** a row, written at the split, that says whose turn a bundle is. It would not help groups that have already split, and a wrong one would leave bundles unread in silence.
- **Cost:** one call for each 16 bundles. It needs format 3.
- **A false return:** on three nodes, a later tester counted 4 to 6 downloads in a pass. A log of each showed one burst of twelve, and then one in each pass. The burst is the read-back that every replica makes before it deletes its own segment, which four heirs had inherited. It comes once, and only for bundles that a split overtakes, and [is now shared](heirs-on-three-nodes-scrub-again.md) on each node.
- **Test:** `TestHeirsScrubTheirParentsBundlesOnce`.
