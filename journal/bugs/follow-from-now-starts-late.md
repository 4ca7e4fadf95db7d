# A feed from now skipped the changes made in an outage

- **Found by:** A model tester, on release 0.1.0.
- **How it showed:** Started while one shard was down, it missed the other shards' changes until that was back.
- **Cause:** The first call failed, and each repeat took a later now.
- **Fix:** A call with `from_now` no longer fails for a shard. If one does not answer in a second, the cursor is at a time that had passed when the call came. This serves every client.
- **Cost:** A feed that starts in an outage may show changes from just before it, within the clocks' doubt.
- **Test:** `TestAFeedFromNowThatBeginsInAnOutageMissesNothing`.
