# A refused item shifted its batch's keys

- **Found by** a model tester.
- **How it showed.** A batch had two writes to one record under one header key, and the first was refused before it reached the leader. In the repeat it passed, and the second was applied again.
- **Cause.** The fix for `same-key-new-if-version-applies-twice` counted an item's place among its record's writes after the refused ones had been taken out. It was never released.
- **Fix.** Places are counted in the batch as it was sent.
- **Cost.** None.
- **Test.** `testRetriedBatchWithAnItemMended` in internal/verify/spec.
