# A write with `resolves` held up a Go client's other saves

- **Found by:** A model tester, on release 0.3.0.
- **How it showed:** While some shard was lost, plain saves to sound shards waited up to 4 s.
- **Cause:** Such a write waits for the rollback's trace, which needs every shard, and it shared its request.
- **Fix:** A write or a transaction with `Resolves` goes alone. So a node's rules for a whole request, on roles and on the number of rollbacks, no longer judge one goroutine's write by another's.
- **Cost:** One request for each such call.
- **Test:** `TestACallThatMayWaitForAnotherShardSharesNoRequest` in `client`.
