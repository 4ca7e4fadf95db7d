# A flipped bit in node.json was believed

- **Found by** a model tester, on release 0.1.0.
- **Showed as** a node with 513 shards in place of 512 sending keys to the wrong groups. The ranges of format 2 already caught that one bit, but no other.
- **Cause:** the file had no checksum.
- **Fix:** it has one, over all its members. A file from the release gets it when its data is labelled.
- **Cost:** `node.json` cannot be edited by hand.
- **Test:** `TestNoFlippedBitChangesAnIdentity`.
