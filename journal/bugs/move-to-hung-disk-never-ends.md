# A move to a node whose disk hung never ended

- **Found by:** A model tester.
- **How it showed:** The node stayed `up`, was picked for moves, and was never replaced. A drain never returned.
- **Cause:** Its pulses need no disk.
- **Fix:** A node sends no pulse while a read of its disk has stalled, or a write of its log or of a new replica has taken 5 s. It then counts as down, and in time as dead. Its replicas show as `stalled`.
- **Cost:** None.
- **Test:** `TestANodeWhoseDiskHangsIsReplaced`.
