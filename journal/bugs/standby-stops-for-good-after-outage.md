# The standby stops for good after an outage of over 30 s

- **Found by** a tester (a model).
- **Showed:** The cut stayed at the moment when the shards came back, even after a restart of the standby.
- **Cause:** A line that ran over 30 s ahead of what it had applied waited for the cut if its last applied entry was old. It might have nothing to apply, and be the very line that held the cut back.
- **Fix:** [One function decides](../standby-decisions.md). A line that overflows waits only if it has an entry that it may apply, or has logged the next cut.
- **Cost:** None.
- **Test:** `TestAStandbyCatchesUpAfterALongOutage` in internal/verify/sim, and `TestTheStandbyAlwaysCatchesUpAndKeepsACut` in internal/standby, whose model finds the old rule when it is planted.
