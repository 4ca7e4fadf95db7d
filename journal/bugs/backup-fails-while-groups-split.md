# A backup failed during a round of splits

- **Found by:** A model tester, before splits were released.
- **How it showed:** With no fault, it exited 1 after three cuts.
- **Cause:** A split ends its parent's hold on rows, and each such loss counted as a lost node.
- **Fix:** The count starts again whenever there are more groups than at the last cut.
- **Cost:** None.
- **Test:** `TestABackupOutlastsARoundOfSplits`.
