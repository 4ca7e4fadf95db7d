# second-merge-reopens-first-rollback

- **Found by:** A model tester, on release 0.1.0.
- **Showed as:** Merging job B's conflicts reopened job A's, and restoring those wrote B's bad value back, round after round.
- **Cause:** The merge declared its whole base as read, which held A's bad field.
- **Fix:** Where the line has a resolve, a merge reads only the change that last altered the paths that it takes. A resolve that does read a tainted version leads the trail back there, so the runbook ends.
- **Cost:** Such a merge reads back through the key's history.
- **Test:** `TestSpec/intent/two_jobs_are_merged_in_their_order`.
