# A lost bundle cannot always be made again from a backup (open)

- **Found by:** A model tester, before the archive was released.
- **How it showed:** The spare cluster made a bundle with another hash, so the lost history stayed unreadable in the running cluster. The backup itself was whole.
- **Cause:** A leader shares declared reads within one batch. A backup has each record whole, and a restore shares them afresh over a whole piece.
- **Fix:** None yet. Either a backup keeps each record's lender, or a group takes a replacement bundle that it checks against the hash chain.
- **Cost:** None.
- **Test:** `TestARestoreStoresChangeRecordsAsTheyWere`, which is expected to fail.
