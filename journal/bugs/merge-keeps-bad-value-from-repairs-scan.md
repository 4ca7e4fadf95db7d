# A repair's scan of its own record's past did not count as a read of it

- **Found by:** A model tester, who would not dismiss a checker's alarms. Another found the last two forms.
- **How it showed:** A repair for one rollback took its value from a scan or a lookup of the past. With a get in its place, all of these were right:
  - A second rollback offered a merge that kept its own target's value, which that repair had brought back.
  - A conflict was rightly open, but its `before` was the first rollback's bad value.
  - A merge put back a field that the repair had left out by going back to before the targets.
  - A conflict's path left the trail, and ended at another bad version or another record.
- **Cause:** The versions that a resolve drew on were taken from its reads alone.
- **Fix:** Both checks of a merge also look up what each scan or lookup showed of the key.
  The trace judges the repair's own key apart from the scan's first tainted one, so the trail jumps there and `before` is right.
  At a resolve, the path takes the oldest tainted version of that key, however it was read. That also puts the replaced version before other keys, as `because` does.
- **Cost:** A lookup counts as having shown every record under its prefix, so a few more merges are refused. A path makes one or two more calls for each of a resolve's scans that covers its key.
  A trace that release 0.3.0 saved lacks the jumps until the finalize has it made again. A plan [is not traced again until it is started](old-plan-shows-wrong-before.md).
- **Test:** `TestNoMergeKeepsATargetsValueThatARepairsScanBroughtBack`, `TestNoMergePutsBackAFieldThatARepairWentBackPast`, `TestARestoreGoesBackPastWhatARepairsScanBroughtBack`, `TestALookupThatMissedItsRecordMakesNoJump`, `TestAScanOfTheReplacedVersionMakesNoJump` and `TestAPathFollowsTheTrailAtARepairsScan`.
