# A late write's mark waited for as long as other rollbacks kept starting

- **Found by:** A model tester, who started rollbacks without pause and saw a mark over 30 s late.
- **Cause:** A finished rollback that was behind took no step until the node had decided no keys for two seconds. After a spell with no writes, every rollback counted as behind.
- **Fix:** Only a rollback of 100,000 keys or more waits so, or one whose trace has yet to reach its cut. The others together already have one share of the time for tracing.
- **Test:** `TestALateWriteIsMarkedWhileOtherRollbacksKeepStarting`, in internal/verify/sim.
