# Before the finalize, a job for linked conflicts stored a record that 0.2.0 could not read

- **Found by:** A model tester, putting 0.2.0 back.
- **How it showed:** The rollback's list of resolutions was `unavailable` until the nodes were upgraded again.
- **Cause:** The record had the filter as it was given, with a kind that is new in format 3.
- **Fix:** Such a job is refused in format 2. Of the other new values, `reverts` was kept out already, and the rest come only of transactions and indexes.
- **Cost:** That refusal. The job could have found nothing.
- **Test:** `TestAJobForLinkedConflictsWaitsForTheFinalize` in internal/verify/sim.
