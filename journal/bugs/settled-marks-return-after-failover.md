# Resolved records were marked again after a change of leader

- **Found by:** A model tester's check of recorded reads.
- **How it showed:** The leader was killed while the trace saved some resolves. Their records then had `open_conflicts` until the trace next saved.
- **Cause:** A new leader read only the resolves above the moment that the last save was to reach, though that save could have been cut short.
- **Fix:** It reads them from the last save that was finished.
- **Cost:** None.
- **Test:** `sim.TestAResolvedRecordStaysUnmarkedThroughAFailover`.
