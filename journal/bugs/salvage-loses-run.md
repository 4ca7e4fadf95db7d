# A bad run's salvaged writes escaped its undo

- **Found by:** A model tester, on real processes.
- **How it showed:** A recovery lost half of a run, and its salvage was imported. An undo of the run then left that half, unlisted.
- **Cause:** Rows had no `run`.
- **Fix:** A row has its run if every change in it, and in its set, is of that run. A row that loses a run declares its own lost version, and so is a conflict of the recovery.
- **A wrong first fix:** A row took the run of its last change. Another model tester found that the run's undo then erased the earlier edits that the row also stood for. That was never released.
- **Cost:** `import --run` refuses such rows, unless it names the same run.
- **Left:** The actor and the time are the import's, as the runbook now says. Keeping the actor would need an importer that may write as anybody.
- **Tests:** `salvage.TestARowKeepsItsRunOrIsListed` and `salvage.TestAnUndoOfARowsRunTakesNobodyElsesEdit`.
