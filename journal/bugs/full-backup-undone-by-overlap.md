# A scheduled backup undid `backup create --full`

- **Found by:** A model tester, on release 0.1.0.
- **How it showed:** After a full backup to replace a damaged piece, later backups succeeded and none restored.
- **Cause:** Backups built on the highest ID. One that began during the full backup had a higher ID, and needed the damaged piece.
- **Fix:** A first or full backup labels a new series, and backups build on the newest series. A full backup into a place that has others adds one more, so that the newest is sound. A first fix did that only if it saw a later ID, and a second model tester broke it with a backup that ended later (`late-backup-hides-full-one`).
- **Cost:** One more listing for each backup, and the section `series/`.
- **Test:** `TestABackupBesideAFullOneDoesNotUndoIt`, `TestABackupThatOutlastsAFullOneIsNotTheNewest`.
