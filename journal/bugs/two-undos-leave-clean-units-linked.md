# Two undos at once left units with no reason in the list

- **Found by:** A tester (a model).
- **How it shows:** Hundreds of transactions were not undone, and every key of each was `linked`.
- **Cause:** A unit was held for a key that another rollback then made clean. The close judged that key again.
- **Fix:** A held unit's key that another rollback has reverted during the pass is decided as of just before that revert, so it is `edited`. Reverting the unit after all would need a round before the close, as other groups may have closed its keys already.
- **Cost:** Such a key is `edited` even if its unit was held for another's sake.
- **Tests:** `sim.TestAUnitThatIsLeftAmidAnotherUndoNamesItsReason`.
