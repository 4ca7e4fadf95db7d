# A paused plan keeps its mark on a record that another rollback has reverted

- **Found by:** A model tester, on real nodes.
- **How it showed:** A plan with `mark` is started and paused, and a second rollback undoes some of the keys that are left. Those records are good again, but keep `open_conflicts`, so `if_clean` refuses writes to them. Before the start, the same revert takes the mark off.
- **Cause:** The plan's marks [are frozen at the start](../plan-marks.md#where-the-marks-come-from), and only its own rollback's reverts take one off (`takePlans` in internal/conflict/index/plans.go).
- **Fix:** The real pass's conflict index goes on from the plan's, and has every damaged key. So the plan's source of marks now takes its rows too, and a look-up uses whichever index has come further. Nothing new is stored or sent.
- **Test:** `TestAnotherRollbacksRevertTakesAPausedPlansMarkOff` in internal/verify/sim, with marks in memory and looked up.
