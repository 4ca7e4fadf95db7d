# A guard's trial counted a part of a transaction

- **Found by:** A tester (a model).
- **How it shows:** A trial whose bound fell among a transaction's versions had some of its changes, where an audit had all or none.
- **Cause:** It read a range of versions.
- **Fix:** From format 6 it goes by commit times, as an audit does. So do the hours, and a breach's time.
- **Cost:** None.
- **Tests:** "trial" in `spec.TestARollbacksGuardsGoByCommitTimes`.
