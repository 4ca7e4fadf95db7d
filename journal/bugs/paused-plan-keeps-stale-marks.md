# A paused plan keeps its mark on a record that another rollback has reverted

- **Found by:** A model tester, on real nodes.
- **How it shows:** A plan with `mark` is started and paused, and a second rollback undoes some of the keys that are left. Those records are good again, but keep `open_conflicts`, so `if_clean` refuses writes to them. Before the start, the same revert takes the mark off.
- **Cause:** The plan's marks [are frozen at the start](../plan-marks.md#where-the-marks-come-from), and only its own rollback's reverts take one off (`takePlans` in internal/conflict/index/plans.go).
- **Why it is open:** The real pass would have to tell the plan's source of each undecided key that has become clean. The error is on the safe side, and the marks go when the rollback is complete or cancelled.
- **Test:** `TestAnotherRollbacksRevertTakesAPausedPlansMarkOff` in internal/verify/sim is expected to fail.
