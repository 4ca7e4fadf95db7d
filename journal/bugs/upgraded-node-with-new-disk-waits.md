# A node from 0.1.0 took a new disk for an upgrade

- **Found by:** A model tester.
- **How it showed:** After its fellow founders had been replaced, it waited for them for ever.
- **Cause:** Only a file in `data/` said that it had upgraded, and a waiting node took no layout.
- **Fix:** A `node.json` with a checksum skips the roll call. Without one, a member that brings a newer layout ends it.
- **Cost:** None.
- **Test:** `TestANewDiskLongAfterTheUpgradeWaitsForNoFormerMember`.
