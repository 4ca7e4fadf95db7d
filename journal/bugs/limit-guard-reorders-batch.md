# A limit that could not be counted reordered a batch

- **Found by:** A tester (a model).
- **How it shows:** While a group was down, a counted put got `unavailable`, and the next put of its key in that batch was applied. The client sent the first again, so the older value won.
- **Cause:** Only the items of later rounds were held back. That was enough for a lock, which stops every write of its key.
- **Fix:** The leader and the caller's node both hold back every later item that shares a key with one that must wait, transactions included (`stuckKeys`).
- **Cost:** None.
- **Tests:** `sim.TestAWriteThatCannotBeCountedHoldsBackItsKeyAndNoOther`.
