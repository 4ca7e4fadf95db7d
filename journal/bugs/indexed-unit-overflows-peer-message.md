# The undo of heavily indexed records kept its group down

- **Found by:** A model tester.
- **How it showed:** With 64 indexes, the undo of 961 long keys in a partition never ended, and the group lost one leader after another.
- **Cause:** Each change writes three rows in each index, with its whole key. The entry had 150 MB, and peers take 128 MiB.
- **Fix:** A unit may write 64 MiB of such rows, which is more than any caller's transaction can. A leader also refuses to propose a fragment that peers cannot take, and looks at its backlog again once it has the write lock.
- **Cost:** The limit is new, and holds however many groups share the rows, so that a split cannot change a unit's fate. Before format 4, such an undo waits for the finalize, and its group goes on serving.
- **Tests:** `sim.TestAUnitIsHeldToItsRowsInIndexes` and `replica.TestNothingIsProposedThatPeersCannotTake`.
