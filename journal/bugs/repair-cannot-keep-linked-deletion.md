# repair-cannot-keep-linked-deletion

- **Found by:** A model tester, on release 0.3.0.
- **Showed as:** A corrected job could not settle an account whose linked record had to stay deleted. Its transaction was refused both with the delete and without it.
- **Cause:** Linked conflicts must all be written, and no delete of an absent record passed.
- **Fix:** A delete that is a resolve passes on a deleted record, as `keep` does. Both clients send it from a transaction's function.
- **Cost:** None.
- **Test:** `TestARepairKeepsALinkedRecordDeleted`, `TestATransactionsFunctionKeepsALinkedRecordDeleted`, and Python's `test_a_transaction_settles_a_record_that_stays_deleted`.
