# A review from before the upgrade takes more keys than it showed (open)

- **Found by:** A model tester who read the fixes of the rules of conflicts.
- **How it showed:** A bulk restore with the `as_of` of a dry run on 0.1.0 restored two keys where that had counted one.
- **Cause:** Names and filters are worked out by the present rules, also for a past `as_of`, and no moment of the upgrade is stored to refuse it by.
- **Fix:** None tried. Storing when each old rollback was first traced again would do.
- **Cost:** None.
- **Test:** `TestFromTheFirstRelease/all_nodes`, whose last verdict is expected to fail.
