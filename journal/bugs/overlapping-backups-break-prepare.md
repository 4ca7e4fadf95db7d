# Overlapping backups broke a prepared restore

- **Found by:** A model tester, on release 0.1.0.
- **How it showed:** The last step was refused, with the writes already stopped.
- **Cause:** The prepared runs had to be the first runs of the last backup, but two backups cut the same history at different places.
- **Fix:** A restore checks the chain at the place where each replica ends, and loads the rest of the run around it.
- **Cost:** None.
- **Test:** `TestAPreparedRestoreGoesOnFromABackupThatOverlappedAnotherOrIsFull`.
