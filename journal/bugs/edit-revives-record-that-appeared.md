# An edit brought back a record that had appeared and was deleted again

- **Found by:** A model tester, on a build between releases. It came from the fix of `edit-misses-record-that-appears`.
- **How it showed:** An edit scanned past an absent key, got the record that was created since, and saved it after someone had deleted it.
- **Cause:** The save was sent as a creation, which a deleted record allows.
- **Fix:** A put, too, runs the edit again if its key has appeared. A deletion that a later read finds is the base.
- **Cost:** None.
- **Test:** `TestAnEditRunsAgainIfAnAbsentRecordAppearsBetweenItsReads` in `client`, and its twin in `python`.
