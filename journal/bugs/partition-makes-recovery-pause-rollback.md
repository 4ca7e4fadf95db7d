# A recovery that lost nothing paused a complete rollback

- **Found by:** A model tester, on real processes.
- **How it showed:** A rollback's selector named a key that was never written. Its prefix was partitioned later, and the next recovery paused the rollback.
- **Cause:** The key now belonged to a group that had no tally, which counted as unfinished.
- **Fix:** For a finished pass that names keys, the repair passes over a group with no tally and no gap. It cannot have lost one, so it never took part.
- **Cost:** None. If that group has a gap, the rollback is still paused, as for any group that may have lost its work.
- **Test:** `TestARollbackStaysCompleteThoughAPartitionHasMovedItsSelectorsKey`, in internal/verify/sim.
