# Every heir scrubbed all of its parent's bundles

- **Found by** a model tester, who counted downloads after one group had become eight.
- **Showed as** 8.0 downloads of each bundle in a pass. It is now 1.0.
- **Cause:** each heir lists its ancestors' bundles, and read all that it listed.
- **Fix:** the heirs that share a bundle have adjacent shards. Each asks the leader of the group before it which of its next bundles that one lists too, and leaves those to it. With no answer, it reads them.
- **Not chosen:** a row, written at the split, that says whose turn a bundle is. It would not help groups that have already split, and a wrong one would leave bundles unread in silence.
- **Cost:** one call for each 16 bundles. It needs format 3.
- **Test:** `TestHeirsScrubTheirParentsBundlesOnce`.
