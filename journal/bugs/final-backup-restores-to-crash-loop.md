# The cluster that a planned move made could panic at every start

- **Found by:** A model tester, in the fix of `regroup-loses-late-writes`, before release.
- **How it showed:** The restore of a final backup exited 0, and each node that came to lead one group panicked.
- **Cause:** The backup's agenda named `_readonly/` with the old cluster's ID. The new cluster watches only its own, so the task was nil. The fix's tests used clusters too young to have pruned an agenda, and until then a leader does not go by it.
- **Fix:** A key that is not watched gets a task that does nothing, and is then pruned.
- **Cost:** None.
- **Test:** `TestARestoredClusterHasNoTaskForTheOldOnesOrderToBeReadOnly`.
