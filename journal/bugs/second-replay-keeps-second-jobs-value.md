# A second job's replay kept that job's value

- **Found by:** a tester (a model).
- **Showed:** A quote that the first replay had priced with the second job's rate was settled as right.
- **Cause:** The first replay's resolve passed for a step whose inputs were the same.
- **Fix:** A tainted version that another rollback has since reverted or resolved has no good value, and no function is called for it. Nor is any resolve a step that stands. [The design](../replay-only-conflicts.md) has the reasons.
- **Cost:** Such conflicts are `other_rollback`, and are settled by hand.
- **Test:** `replay.TestWhatAnotherRollbackHasSettledIsNotRunAgain`.
