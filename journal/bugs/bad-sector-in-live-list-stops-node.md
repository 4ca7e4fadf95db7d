# A bad sector in one group's live list kept the node from starting

- **Found by:** A model tester.
- **How it showed:** Each start ended with `input/output error` for `history/0/live`, a file that can be built again.
- **Cause:** A list that was missing or garbled counted as lost, but one that could not be read failed the store.
- **Fix:** It counts as lost too.
- **Cost:** None.
- **Tests:** `live.TestAListOnABadSectorCountsAsLost`.
