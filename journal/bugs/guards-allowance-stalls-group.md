# Under eight guards, one transaction held its group for 3 s

- **Found by:** A tester (a model).
- **How it shows:** Three records of 500,000 numbers each passed eight one-pass rules, and others' saves waited. No release had this.
- **Cause:** Each rule had [its own allowance](guard-loop-refuses-by-member-order.md) for each change, under the group's write lock.
- **Fix:** No rule begins once all have spent about 0.25 s on a write or a transaction. It then gets `too_large`, which is no breach. Judging outside the lock would take such work, but was not built.
- **Cost:** A sound write of that size is refused under several heavy rules, as 0.5.0 refused it under one. A guard that only warns counts a breach there.
- **Tests:** `gate.TestAllTheRulesOfAWriteShareABound`.
