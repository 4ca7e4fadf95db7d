# The repeat of a write with many absent keys was `invalid`

- **Found by:** a tester (a model).
- **Showed:** With the same read sets in another order, or through a node of another release, an applied write was called another request.
- **Cause:** The first 1 KiB of absent keys was kept, and repeats were compared by that.
- **Fix:** A write is compared without absences. So is a transaction whose absences were widened, which also answers to its hash of before the finalize. [The design](../replay-only-conflicts.md) has the reasons.
- **Cost:** Until the finalize, nodes trim just as 0.5.0 does, since it may judge the repeat. So [another order can still fail then](reordered-repeat-fails-before-finalize.md).
- **Test:** `replay.TestARepeatMayHaveItsAbsentKeysInAnotherOrder`.
