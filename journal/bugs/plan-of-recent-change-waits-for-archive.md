# plan-of-recent-change-waits-for-archive

- **Found by:** A model tester, on main.
- **Showed as:** With the archive away, the plan of a change made today never ended, if its record had once been reverted.
- **Cause:** The warning about values that come back followed the old revert to the change that it restored, which was in the archive.
- **Fix:** If that read fails, the key is counted as `(archived)` and the warning says so. A rollback of listed changes reads nothing below its first. A merge's search for its source, which had the same flaw, stops where local history may end.
- **Cost:** With a silent archive, each chunk of 200 keys that has such a record waits 5 seconds.
- **Test:** `TestRecentChangesToOnceRevertedRecordsNeedNoArchive`.
