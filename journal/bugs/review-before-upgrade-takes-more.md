# A review from before the upgrade took more keys than it showed

- **Found by:** A model tester who read the fixes of the rules of conflicts. The job that runs across the upgrade was seen in the code.
- **How it showed:** A bulk restore with the `as_of` of a dry run on 0.1.0 restored two keys where that had counted one. A job that the release had begun went on under the new rules too.
- **Cause:** Names and filters are worked out by the present rules, also for a past `as_of`, and no moment of the upgrade was stored to refuse it by.
- **Fix:** Before the first new review of a rollback that the release traced, its group stores the present moment. A job with an earlier `as_of` is refused, and one that the release left unfinished is cancelled, with the cause in its reason.
- **Cost:** One row for each such rollback, and one call from each node for each rollback that it lists. An unfinished job has to be reviewed and started again.
- **Test:** `TestFromTheFirstRelease/all_nodes`, in `runReviewed`.
