# The restore of an older backup wrote over a recovery's record

- **Found by** a tester (a model).
- **Showed:** A cluster of 0.4.0 had a vouch, as `_recovery/1`. Its restore also called itself recovery 1.
- **Cause:** A backup from before format 5 tells of epochs only by their gaps, and the first layout was made before any history was read.
- **Fix:** The restore first searches such a backup's history for the highest of those records.
- **Cost:** The command reads the pieces of such a backup once more, in the last step of a planned move and with `--direct` too.
- **Test:** `backup.TestARestoreOfAnOlderBackupTakesNoRecoverysNumber`.
