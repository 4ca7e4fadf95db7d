# A recovery listed half of a transaction that it had committed

- **Found by:** A model tester, on real processes, in [a fix](recovery-commits-refused-write.md) that was not yet released.
- **How it showed:** `rb-recovery-1` listed a transaction's deciding key and not its other member, so a restore was refused.
- **Cause:** Each change was judged by its own version. A member that was still locked is written after the recovery.
- **Fix:** A member goes by its transaction's commit time and deciding shard.
- **Cost:** None.
- **Test:** `TestAMemberIsUnconfirmedOnlyIfItsDecisionIs`, in internal/rollback/lookup.
