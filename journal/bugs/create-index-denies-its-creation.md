# A failed wait denied that an index was created

- **Found by:** A model tester, on release 0.3.0.
- **How it showed:** `create_index` gave `unavailable` in an outage, and the index was there afterwards.
- **Cause:** Both clients passed on the error of the wait that follows the creation.
- **Fix:** A failure of the wait is `outcome_unknown`, and says that the index was created.
- **Cost:** None.
- **Test:** `TestAFailedWaitDoesNotDenyAnIndex` in `client`, and `TestRuns` in `python`.
