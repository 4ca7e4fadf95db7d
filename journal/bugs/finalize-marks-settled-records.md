# Reads marked settled records while their rollback was traced again

- **Found by:** A model tester, on the fix of [resolving-write-hides-bad-value](resolving-write-hides-bad-value.md).
- **How it showed:** Nodes restarted just after the finalize of format 4, and settled records had `open_conflicts` for about 3 seconds.
- **Cause:** The new trace gave the marks of each past moment that it saved, until it came to the resolves. A new leader took its marks from that unfinished index too, so it could also lack some.
- **Fix:** A group's marks stay those of its earlier index until the new one has come as far. The group then notes that in a row, and reads the new index's marks.
- **Cost:** One row, and one more reading of the index, for each old rollback in each group.
- **Test:** `TestASettledRecordHasNoMarkWhileItsRollbackIsTracedAgain`, in internal/verify/sim. `TestRepairsThatHidBadValuesComeToLight` shows that the new marks come.
