# A preview's time was after its change's commit

- **Found by:** A tester (a model).
- **How it shows:** An audit from a sample's `time` missed the sample's transaction.
- **Cause:** The time was the version's.
- **Fix:** From format 6 a sample has its commit time.
- **Cost:** None.
- **Tests:** "preview" in `spec.TestARollbacksGuardsGoByCommitTimes`.
