# A limited token's refused batches killed a node

- **Found by** a model tester.
- **Showed:** Each batch of 440 KB got a reply of 36 MB, and 100 at once ran the node out of memory.
- **Cause:** Every item's error listed all the token's prefixes, and a write's results counted in no share.
- **Fix:** An error names three prefixes at most, and refusals count in the caller's share as they are made.
- **Cost:** None.
- **Test:** `TestRefusalsAreShortAndCountInTheShare`.
