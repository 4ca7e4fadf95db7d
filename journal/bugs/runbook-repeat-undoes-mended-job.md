# The runbook's repeat of a rollback undid the mended job's writes

- **Found by:** A model tester, on real processes.
- **How it showed:** After a lost majority, the runbook said to start each rollback again with the same selector. The job had been mended and had written its 200 keys again, and the repeat reverted 156 good values on healthy shards, with no conflict.
- **Cause:** A selector such as `--actor job --from T` has no end, and a new rollback has a new cut.
- **Fix:** The runbook, until [gaps](../gaps.md) replaced that step, ended the repeat at the first cut plus one, since a cut is inclusive and `to` is not. It leaves out rollbacks that were cancelled or undone, whose repeat would revert what the operator chose to keep.
- **Cost:** None.
- **Test:** `TestARepeatedRollbackThatEndsAtTheFirstCutSparesTheMendedJob`, in internal/verify/sim.
