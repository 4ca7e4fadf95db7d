# finalize-marks-settled-records

- **Found by:** A model tester, on the fix of [resolving-write-hides-bad-value](resolving-write-hides-bad-value.md).
- **Showed as:** Nodes restarted just after the finalize of format 4, and settled records had `open_conflicts` for about 3 seconds.
- **Cause:** The new trace gives the marks of each past moment that it saves, until it comes to the resolves.
- **Fix:** None yet, and none has been tried. Keep the old index's marks, and withhold the new trace's until that has passed the old one's watermark.
- **Test:** `TestASettledRecordHasNoMarkWhileItsRollbackIsTracedAgain`, which is expected to fail.
