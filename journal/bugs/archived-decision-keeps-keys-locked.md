# A shard that returned while the archive was down kept its keys locked

- **Found by:** A model tester, keeping a shard away for longer than `--keep-local`.
- **How it showed:** Current values were `unavailable` until the archive was back.
- **Cause:** A lock's outcome is looked up in its anchor's history, which had left.
- **Fix:** In a group that has had transactions, no history leaves from shortly before the oldest lock of any group. A group that does not answer holds that time where it was.
- **Left:** Until format 4 is active, history leaves as before.
- **Cost:** Each node asks every group about once in `--keep-local`. If a shard is down for longer than that, the others' history stays on their disks until it returns.
- **Test:** `TestAShardThatReturnsFinishesItsTransactionsWithoutTheArchive` in internal/verify/sim.
