# A backup that was slow to list the place undid a full one

- **Found by:** A model tester, before release.
- **How it showed:** Both exited 0, and the newest backup needed the damaged piece that the full one was to replace.
- **Cause:** The base was chosen long before the cut, so a later cut could build on the old series.
- **Fix:** A backup lists the series again after each cut, and begins again if there is a newer one.
- **Cost:** One more listing.
- **Test:** `TestABackupThatIsSlowToListDoesNotUndoAFullOne`.
