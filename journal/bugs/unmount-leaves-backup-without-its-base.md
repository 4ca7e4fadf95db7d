# A backup whose folder went as it began was reported as taken

- **Found by:** A model tester. Release 0.3.0 has it.
- **How it showed:** The folder's path came to lead to an empty one just after a second backup had listed it. The command succeeded, and neither folder could restore that backup.
- **Cause:** At its end, a backup looked only for the pieces that it had sent. It believed the first listing for those of its base.
- **Fix:** It looks for every piece that it rests on, before it stores the manifest and again afterwards.
- **Cost:** One more listing of the pieces in each backup.
- **Test:** `TestABackupFailsIfItsFolderGoesFromUnderIt`, in internal/tools/backup.
