# The loser of a race for a number got `exists`

- **Found by:** A model tester, on release 0.3.0.
- **How it showed:** Callers raised a counter and created `invoice/N`. Up to a third failed with `exists`, and did not run again.
- **Cause:** Two conditions failed, and the node named one. The clients ran again only if that key had been read.
- **Fix:** After a refusal on an unread key, the clients check the run's reads, and run again if one has changed.
- **Cost:** One read before a true `exists` is returned.
- **Test:** `TestWhatTheModelLeavesOutOfTransactions` in `client`, and `TestRuns` in `python`.
