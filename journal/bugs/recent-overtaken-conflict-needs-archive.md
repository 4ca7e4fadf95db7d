# A recent conflict's detail failed while the archive was down

- **Found by:** A model tester, undoing an edit, then an archived job below it, and then the first undo.
- **How it showed:** The detail was `unavailable`, naming a bundle.
- **Cause:** To list the older changes that a restore would discard, the review walks through the other rollback's revert into archived history.
- **First fix:** The detail then does without those. Its lists have `(more)`, and `no_merge` names the archive.
- **Second fix:** If a rollback's selector takes no reverts, each of its own restores a version on the line that it replaced. So the walk ends once that line meets the restored one, which is on the disk (`landsOn` in internal/conflict/review). Filters, groups and resolves then need no archive.
- **Cost:** Such a review reads the other rollback's record, once in a call.
- **Left:** The first fix still serves where the other rollback undid archived reverts, as the changes to be discarded are then themselves archived, or listed several archived versions of the key, of which any might be a revert.
- **Test:** `TestARecentConflictThatAnOldUndoOvertookIsSettledWithoutTheArchive` and the next, in internal/verify/sim. That one also shows what is left, and expects its filter by actor to fail. A build that also walked on agreed in all 13 cases that it met in the specification's random resolves.
