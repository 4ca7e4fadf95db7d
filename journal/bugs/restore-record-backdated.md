# A restore was on record at the backup's cut

- **Found by:** A model tester, on release 0.1.0.
- **How it showed:** `_restore/ID` was dated before the restore began, and a checkpoint that the old cluster signed after the cut failed on the new one.
- **Cause:** The restore wrote the record itself, with the stamp after the cut.
- **Fix:** The restore leaves a file `origin` in each node's folder, and the new cluster writes the record at its first start, at the agreed time. The restoring machine's clock would have let one wrong clock carry every version ahead.
- **Cost:** At that start a node is not ready until the record's shard has a leader. The record's actor is now `_cluster`.
- **Test:** `TestARestoreIsOnRecordAtItsOwnTime`.
