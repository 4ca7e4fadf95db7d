# A lost list of pieces failed every later backup

- **Found by:** A model tester, from the code, before release.
- **How it showed:** Each backup failed until one was taken with `--full`, though any other lost piece is sent again.
- **Cause:** The base was opened as for a restore, which needs every list.
- **Fix:** A group's history in the base ends where a list is missing or damaged, and is sent again from there.
- **Cost:** None.
- **Test:** `TestHistoryIsSentAgainIfAListOfItsPiecesIsLost`.
