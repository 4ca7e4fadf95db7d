# A limit that could not be counted stalled others' transactions

- **Found by:** A tester (a model).
- **How it shows:** With one group down, transactions that no guard covered took 30 s, and gets of their keys failed.
- **Cause:** A step waited 4 s for each counter's hearing, inside a call that all of a node's transactions share.
- **Fix:** A call waits 25 ms, and then answers such steps as busy, so their locks are freed. After one failed hearing nobody waits for another, until a probe finds the groups back.
- **Cost:** A counted change may be `unavailable` for a moment after the group has returned. During the first 4 s others' steps can wait 25 ms each.
- **Tests:** `sim.TestTransactionsThatCannotBeCountedHoldUpNoOthers`.
