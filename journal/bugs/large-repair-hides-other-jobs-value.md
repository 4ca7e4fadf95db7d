# A repair of over 128 writes hid another job's bad value

- **Found by:** a tester (a model).
- **Showed:** That job's undo listed one of the repair's 132 keys.
- **Cause:** Such a repair did not declare, on each write, the versions that the others replaced.
- **Fix:** It declares them, as any transaction does. [The design](../replay-only-conflicts.md) has the reasons.
- **Cost:** [The largest repairs are refused](largest-repairs-are-refused.md).
- **Test:** `replay.TestALargeRepairIsFlaggedInAllItsKeys`.
