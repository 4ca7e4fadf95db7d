# A restored cluster did not know which changes were unconfirmed

- **Found by:** A model tester, on real processes, and the model that was fixing [their listing](recovery-commits-refused-write.md), by reading.
- **How it showed:** After a restore, the path of such a conflict was `not_found`. A trace that began again would have dropped it.
- **Cause:** They were told apart by the layout's recoveries, and a restore inherits only the gaps.
- **Fix:** A backup's checkpoint has those spans, in `log_ends`, and the restored layout keeps them.
- **Cost:** A field in format 4. Earlier backups lack it.
- **Test:** `TestARestoredClusterStillListsTheEndOfASurvivingLog`, in internal/verify/sim.
