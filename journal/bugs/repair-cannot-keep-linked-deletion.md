# repair-cannot-keep-linked-deletion

- **Found by:** A model tester, on release 0.3.0.
- **Showed as:** A corrected job could not settle an account whose linked record had to stay deleted. Its transaction was refused both with the delete and without it.
- **Cause:** Linked conflicts must all be written, and no delete of an absent record passed.
- **Fix:** A delete that is a resolve passes on a deleted record, as `keep` does.
- **Cost:** None.
- **Left:** In a client's transaction function, a delete of an absent record still fails before it is sent. Use `Commit`, or Python's `commit`.
- **Test:** `TestARepairKeepsALinkedRecordDeleted`.
