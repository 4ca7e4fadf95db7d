# Just after the upgrade from 0.1.0, resolved records were read with `open_conflicts`

- **Found by:** a model tester.
- **How it showed:** with 50,000 resolved conflicts and a million later edits, 10 of 10 gets had the mark for about 2 s.
- **Cause:** the rollback is traced again from history, and each save published the marks of its own past moment.
- **Fix:** a leader that finds a rollback with no finished save withholds its marks, until the trace has passed every change to a record from before the term. A later leader reads the resolves that the saved index lacks, as before.
- **Cost:** the marks of open conflicts also wait for that.
- **Test:** `TestTheUpgradeMarksNoResolvedRecord` in internal/verify/compat.
