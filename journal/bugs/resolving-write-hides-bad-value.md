# resolving-write-hides-bad-value

- **Found by:** A model tester, on release 0.3.0.
- **Showed as:** A total was repaired with `resolves` before the policy that it is computed from. It kept the bad sum, and the rollback had no open conflict.
- **Cause:** The trace never looked at what the rollback's own resolves had read.
- **Fix:** The node that is called refuses a repair that read a tainted version of a key which it does not settle, by a read, a check, a scan or a lookup. From format 4 the trace taints such resolves too,
  which finds those that are stored. Saved spans never change, so that trace has its own rows, and the finalize starts it for every rollback.
- **Not chosen:** Excusing all of a batch, since its items are not atomic and history does not show them as one. Excusing in the trace only the keys that had open conflicts, since more taint would then excuse more, and the rounds need taint only to grow.
  So a stored transaction that also replaced a target which a cancelled rollback had not reached still counts as having put that right. A new one is refused.
- **Cost:** A job whose repairs each declare a page of bad records is refused. A repair with other reads makes one more call to their groups, and one with a scan asks every group.
  Each started rollback is traced once more at the finalize, and its old rows stay.
- **Test:** `TestARepairThatReadABadValueIsRefused`, `TestARepairIsTaintedByWhatItsCallDidNotPutRight`, `TestRepairsThatHidBadValuesComeToLight`, and `TestSpec/repairs`, whose model has the new rule.
