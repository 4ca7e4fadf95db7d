# After a split, a trace could read one window for ever

- **Found by:** A tester (a model), by reading.
- **How it shows:** Only in a test. A window with many scans gave way to a search, and the same window was then read again.
- **Cause:** No way is chosen while there is a shared window, but one from before a split cannot be used.
- **Fix:** Both places ask for a shared window of the present groups.
- **Cost:** None.
- **Tests:** `trace.TestAWindowFromBeforeASplitKeepsNobodyFromASearch`.
