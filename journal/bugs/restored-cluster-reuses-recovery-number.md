# A restored cluster's first recovery took the old cluster's number

- **Found by:** A model tester.
- **How it showed:** `rb-recovery-1` was the old cluster's finished trace and listed nothing, while the new recovery's conflicts were under `rb-recovery-1-2`.
- **Cause:** A restore kept the backup's gaps and traces, and began its epochs at zero.
- **Fix:** The layout notes the highest epoch among the inherited gaps, and the first recovery takes the next number. A cluster that 0.3.0 restored gets that note when its upgrade is finalized.
- **Cost:** One field each in the layout and in a recovery's plan, in format 4.
- **Limit:** A cluster that 0.3.0 both restored and recovered keeps its numbers, as signed checkpoints name them. `rollback list` shows all its traces.
- **Tests:** `recovery.TestARestoredClusterNumbersItsRecoveriesOnFromItsBackups`.
