# A clean stop could fail a group's first rollback or resolution

- **Found by:** The fault suite's `invisible-clean-stop`, once, during a rolling restart.
- **How it showed:** A request for a resolution got `unavailable`: "the records under _resolution/ could not be put in order: this replica is not the leader".
- **Cause:** A group's first such record takes one more commit. Its failure was reworded, so the router did not see that it should ask the next leader.
- **Fix:** That error is passed on as it is.
- **Cost:** None.
- **Test:** `sim.TestACleanStopDoesNotFailTheFirstRollback`.
