# One key applied twice with a newer condition

- **Found by** a model tester.
- **How it showed.** A handler that read again and saved under the same key booked a payment twice (also `reused-key-new-condition-applies-twice`).
- **Cause.** A conditional write left no row, and was sought only at the version after the repeat's own `if_version`.
- **Fix.** Every write whose key the caller chose leaves a row, which is looked up whatever the condition. The Go client's own random keys are marked as single-use, and keep the cheap path: rows for them would have held every write of the last twenty minutes, to be copied by each split and backup. The same mistake was in a batch's header key, which went by an item's position, so that part of a batch sent again was applied twice. The row now goes by the item's place among the writes to its record.
- **Cost.** A conditional write or a creation with a key of the caller's now costs a row and a look-up, as an unconditional one did. In two pairs of runs on a busy machine, 600,000 such writes over HTTP took 7 and 12% more of three nodes' CPU time.
- **Test.** `testRetryWithAnotherCondition` and `testRetriedPartOfBatch` in internal/verify/spec.
