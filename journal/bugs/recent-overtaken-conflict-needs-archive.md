# A recent conflict's detail failed while the archive was down

- **Found by:** A model tester, undoing an edit, then an archived job below it, and then the first undo.
- **How it showed:** The detail was `unavailable`, naming a bundle.
- **Cause:** To list the older changes that a restore would discard, the review walks through the other rollback's revert into archived history.
- **Fix:** The detail then does without those. Its lists have `(more)`, and `no_merge` names the archive.
- **Left:** What depends on those changes still waits: a merge, a filter or summary by actor or field, and, in a group that has had transactions, a resolve without `alone`.
- **Cost:** None.
- **Test:** `TestARecentConflictThatAnOldUndoOvertookIsShownWithoutTheArchive` in internal/verify/sim.
