# The runbook's upgrade from 0.1.0 left the cluster in format 2

- **Found by:** A model tester, following it.
- **How it showed:** Transactions, indexes and partitions were `invalid`, with advice to run the finalize that the runbook had ruled out.
- **Cause:** The sentence was written for 0.2.0, whose newest format was 2.
- **Fix:** Those steps end with a finalize, and a table says what waits for it after each release.
- **Cost:** None.
- **Test:** None, as only the manual changed.
