# A restore is on record at the backup's cut (open)

- **Found by:** A model tester, on release 0.1.0.
- **How it showed:** `_restore/ID` was dated before the restore began, and a checkpoint that the old cluster signed after the cut failed on the new one.
- **Cause:** The restore writes the record itself, with the stamp after the cut.
- **Fix:** None yet. The restoring machine's clock would let one wrong clock carry every version ahead, so the new cluster has to write the record at its first start.
- **Cost:** None.
- **Test:** `TestARestoreIsOnRecordAtItsOwnTime`, which is expected to fail.
