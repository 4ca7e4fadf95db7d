# A lost bundle could not always be made again from a backup

- **Found by:** A model tester, before the archive was released.
- **How it showed:** The spare cluster made a bundle with another hash, so the lost history stayed unreadable in the running cluster. The backup itself was whole.
- **Cause:** A leader shares declared reads within one batch. A backup has each record whole, and a restore shared them afresh over a whole piece.
- **Fix:** A backup names each record's lender, and a restore into the same groups shares exactly those reads. History from release 0.1.0 has no lenders and stays whole, as it was stored. No hash covers a lender, so a false one only leaves its record whole.
- **Cost:** Ten bytes in a backup, before compression, for each change that borrows.
- **Test:** `TestARestoreStoresChangeRecordsAsTheyWere`, `TestAFalseLenderChangesNoRestoredHistory`.
