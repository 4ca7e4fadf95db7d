# A restore took the number of a recovery that had lost nothing

- **Found by:** A model tester, before any release had [a restore's gap](restore-names-no-gap.md).
- **How it showed:** A cluster had one recovery with no gap, as after a vouch. Its restore also called itself recovery 1, and wrote over `_recovery/1`, which then no longer had the first one's operator and reason. History kept both. After a recovery with a gap, the restore took the next number.
- **Cause:** A backup told of earlier epochs [only by their gaps](restored-cluster-reuses-recovery-number.md).
- **Fix:** In format 5 a backup's checkpoint has the highest number in use, and the new layout goes on from it. That holds through a planned move too.
- **Later:** An older backup does not say, so [its history is searched](older-backups-restore-replaces-recovery-record.md).
- **Test:** `backup.TestARestoreTakesNoNumberOfARecoveryThatLostNothing`.
