# Batches of transactions with long reasons killed a node

- **Found by:** A model tester.
- **How it showed:** 100 batches, 46 MiB in all, each had 78 transactions of 128 writes and a reason of 4 KB. A node of 3 GiB died in 3 s.
- **Cause:** Each write is encoded with its own copy of the reason. A whole batch was encoded at once, and the caller's share counted only the request.
- **Fix:** `CommitEach` (internal/txn) builds each transaction as it comes to it, and has at most 60 MiB of one call under way. The share counts that.
- **Cost:** As in [queued-transactions-stall-every-caller](queued-transactions-stall-every-caller.md).
- **Tests:** `sim.TestWaitingTransactionsStayWithinTheirCallersShare`.
