# Two of a rollback's guards missed a transaction's changes at a bound

- **Found by:** A model tester, copying a member's version into `from`.
- **How it showed:** The transaction was neither a target nor in `before_from`. A filter whose `to` lay just after the commit of a unit's undo was accepted without `reverts`.
- **Cause:** The search for targets ends at a version, while selectors go by commit times. Only linking added the members that are stored past the end, and the guards run without links.
- **Fix:** `Set.AllCandidates` adds them. The search before `from`, the search for a first target, and the probe for a selector that finds only reverts all use it.
- **Left:** `before_from` counts the changes that the selector would name, without their siblings.
- **Cost:** One look at the rows of commit times for each search.
- **Test:** `TestARollbacksGuardsGoByCommitTimes` in internal/verify/spec.
