# A replay asked for the function of an undone job

- **Found by:** a tester (a model).
- **Showed:** It said `no_function`, and with the function `other_rollback`.
- **Cause:** The step was run before the other rollback's resolve was met.
- **Fix:** A tainted version that another rollback has since reverted or resolved has no good value, and no function is called for it. [The design](../replay-only-conflicts.md) has the reasons.
- **Cost:** Such conflicts are `other_rollback`, and are settled by hand.
- **Test:** `replay.TestWhatAnotherRollbackHasSettledIsNotRunAgain`.
