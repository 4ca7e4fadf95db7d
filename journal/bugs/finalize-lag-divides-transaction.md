# A node that had yet to hear of the finalize created a rollback that undid half a transaction

- **Found by:** A model tester, planning an undo through a node with no replica just after a finalize.
- **How it showed:** The rollback was `complete` with one side of a transfer reverted, and no `linked` conflict.
- **Cause:** A node judged the format by its own layout, and took format 2 to mean that there is no transaction anywhere. Its cut came from leaders that had already taken some. Every other check of the format had the same lag.
- **Fix:** The format travels with the data. Applying an entry, taking a copy, opening a store, and receiving a call or a reply each raise the node's active format first (`View.Shown`). Nothing in a newer format exists before its finalize has committed, so that needs no word from the control group.
- **Left:** A rollback that was recorded without units stays so.
- **Cost:** From format 4, two bytes in each call and reply.
- **Test:** `TestANodeThatHasNotHeardOfTheFinalizeDividesNoTransaction` in internal/verify/sim, and `TestAFormatThatWasShownOutlastsTheLayoutsFromBeforeIt`.
