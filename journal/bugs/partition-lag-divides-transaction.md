# A node that had yet to hear of a partition created a rollback that undid half a transaction

- **Found by:** A model tester, selecting one key of a transaction under a prefix that had just been partitioned.
- **How it showed:** The rollback was `complete` with one target. The debit was deleted and the credit stayed.
- **Cause:** To learn whether any target is in a transaction, the node asked the group that its old layout gave for the key. That group had none, and the rollback was recorded without units.
- **Fix:** A leader's stamp counts towards a cut only once the asking node has that leader's layout. So whatever is planned after a cut places keys as the leaders do.
- **Cost:** One more round trip for a cut that is the first to hear of a layout.
- **Test:** `TestANodeThatHasNotHeardOfAPartitionDividesNoTransaction` in internal/verify/sim.
