# A lost shard held up a Go client's other transactions

- **Found by:** A model tester, on release 0.3.0.
- **How it showed:** With a few transactions a second on a lost shard, those on sound shards waited up to 4 s.
- **Cause:** A transaction is routed by its least key. If that shard was sound it shared a request, whose reply waited for the lost one.
- **Fix:** A transaction across groups never shares a request, so it does not matter when the client hears of a loss. If one of its groups has no leader, it counts among the 512 calls that may wait at a node, and its failure is not blamed on the sound group.
- **Cost:** One request for each such call. With 32 callers on two shared cores, one run made 928 a second, against 767 before. It was not measured at scale.
- **Test:** `TestACallThatMayWaitForAnotherShardSharesNoRequest` and `TestTransactionsThatWaitForALostShardDoNotFillAStream` in `client`.
