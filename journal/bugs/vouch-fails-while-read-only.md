# A vouch failed in a read-only cluster

- **Found by:** A model tester, in the fix of `regroup-loses-late-writes`, before release.
- **How it showed:** The vouch took effect, but the command ended in `outcome_unknown` after 22 s, and history never had it.
- **Cause:** A read-only group let the records under `_cluster/` through, but not those under `_vouch/`.
- **Fix:** It lets both through.
- **Cost:** None.
- **Test:** `TestAReadOnlyGroupTakesOnlyWhatKeepsTheClusterRunning`.
