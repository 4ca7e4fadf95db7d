# A bad run's salvaged writes escaped its undo

- **Found by:** A model tester, on real processes.
- **How it showed:** A recovery lost half of a run, and its salvage was imported. An undo of the run then left that half, unlisted.
- **Cause:** Rows had no `run`.
- **Fix:** A row has that of its last change. If it also stands for another run's, it declares its own lost version, and so is a conflict of the recovery.
- **Cost:** `import --run` refuses such rows, unless it names the same run.
- **Left:** The actor and the time are the import's, as the runbook now says. Keeping the actor would need an importer that may write as anybody.
- **Test:** `salvage.TestARowKeepsItsRunOrIsListed`.
