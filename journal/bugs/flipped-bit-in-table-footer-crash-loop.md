# A flipped bit in a table's footer made a node panic at every start

- **Found by** a model tester, on release 0.1.0.
- **Showed as** a panic in Pebble's background work.
- **Cause:** the footer's format number has no checksum, and Pebble read sound blocks as those of an older format.
- **Fix:** a table that claims an older format than the one that is written is corrupt.
- **Cost:** one small read as a table is opened.
- **Test:** `TestATableThatClaimsAnOlderFormatIsDamage`.
