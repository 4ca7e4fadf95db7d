# A rollback of transactions skipped its other targets in silence

Fixed. No release had it.

- **Found by:** A model tester, on a new cluster, who undid a run of one transaction and three plain writes.
- **How it showed:** The rollback was `complete`, with six targets and three keys. The plain writes stayed, and were in no list of conflicts.
- **Cause:** A rollback with units skips its search for plain targets if no group has reported one. A group that had never had a transaction answered at once, with no members, and so reported no plain target either.
- **Why tests missed it:** It takes all the plain targets to lie in such groups. The tests of units spread transactions over every group.
- **Fix:** Such a group says that it may have plain targets. To look would make every rollback with no transactions read its targets once more before it starts.
- **Cost:** While some group has had no transaction, an undo of nothing but transactions reads its targets once more. That was not measured.
- **Test:** `TestAnUndoOfTransactionsReachesGroupsThatHaveHadNone` in internal/verify/sim.
- **Others like it:** None was found. A script gave each tiny random history a new cluster, so that most groups never met most features, and checked plans, undos and late writes against the manual.
  It failed on 7 of 41 clusters before the fix, and on none of 295, with 921 rollbacks, after it. It did not try merges, single resolves, pauses, cancels, the archive or writes that race a rollback.
