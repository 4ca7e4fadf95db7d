# Splitting a few groups into hundreds multiplied the disk that they use

- **Found by:** A model, while timing summaries after splits.
- **How it showed:** A local cluster with 5.5 million changes grew from 2.6 GB to 30 GB when its 6 groups became 512.
- **Cause:** Each heir took its own copy of its parent's open segments.
- **Fix:** From format 3, [heirs share one sealed copy](../history-after-growth.md). With 6 million small changes, the same split took history from 603 MB to 615.
- **What is left:** Each heir has its own rows of the chain and the index, so those stores as a whole went from 716 MB to 1,368.
- **Test:** `sim.TestHeirsKeepOneCopyOfTheirParentsOpenSegments`.
