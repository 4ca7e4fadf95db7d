# repairs-with-lookups-time-out

- **Found by:** A model tester, on the fix of [resolving-write-hides-bad-value](resolving-write-hides-bad-value.md).
- **Showed as:** A batch of 1,000 repairs, each with its own lookup, timed out after a rollback of 200,000 keys.
- **Cause:** The check before the write walked every group's conflict index once for each lookup.
- **Fix:** It judges 16 scans in a call. The trace judges them all, and leaves a tainted repair open.
- **Cost:** Past those 16, the caller is not told. Before format 4, such a repair is listed only after the finalize. A job that sends one repair at a time still pays a walk for each.
- **Test:** `TestRepairsPastTheScansThatAreCheckedStayOpen`.
