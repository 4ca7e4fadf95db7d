# The archive's scrub did not look for the marker

- **Found by:** A model tester, from the code, before the archive was released.
- **How it showed:** A lost marker raised nothing until history next had to leave.
- **Cause:** Only uploads and read-backs looked for it.
- **Fix:** Each node that leads a group looks once in a round of the scrub.
- **Cost:** One small read of the archive for each node, every 30 s by default.
- **Test:** `TestALostMarkerIsReportedBeforeHistoryHasToLeave`.
