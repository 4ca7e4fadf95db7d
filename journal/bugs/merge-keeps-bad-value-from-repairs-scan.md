# A repair's scan of its own record's past did not count as a read of it

Open in part.

- **Found by:** A model tester, who would not dismiss a checker's alarms.
- **How it showed:** A repair for one rollback took its value from a scan of the past. A second rollback then offered a merge that kept its own target's value, which that repair had brought back. In another case the conflict was rightly open, but its `before` was the first rollback's bad value. With a get in place of the scan, both were right.
- **Cause:** The versions that a resolve drew on were taken from its reads alone.
- **Fix:** The check of a merge also looks up what each scan or lookup showed of the key.
  The trace judges the repair's own key apart from the scan's first tainted one, so the trail jumps there and `before` is right.
- **Open:** If the repair also scanned another bad record, the conflict's path can end at that one.
- **Cost:** A lookup counts as having shown every record under its prefix, so a few more merges are refused.
- **Test:** `TestNoMergeKeepsATargetsValueThatARepairsScanBroughtBack` and `TestARestoreGoesBackPastWhatARepairsScanBroughtBack`. `TestAPathFollowsTheTrailAtARepairsScan` is expected to fail.
