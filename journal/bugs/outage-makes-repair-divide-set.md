# outage-makes-repair-divide-set

- **Found by:** A model tester, on release 0.3.0.
- **Showed as:** During an outage, `--from-file --alone` settled four keys of a set one by one, and left the fifth.
- **Cause:** A row whose detail could not be fetched was dropped, so its set looked incomplete.
- **Fix:** The run ends at a detail that cannot be fetched, before it writes any of those rows.
- **Cost:** None. It is safe to run again.
- **Test:** `TestAFileThatCannotBeSettledWholeDividesNoSet`.
