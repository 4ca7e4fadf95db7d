# After an outage of 4 s, edits of a busy record failed for good

- **Found by:** A tester (a model), on real nodes.
- **How it showed:** 175 edits a second, with a deadline of 2 s, fell to 4, on idle cores.
- **Cause:** A stream cannot call one request back, so a caller who had given up still got its turn, which then ran out. 256 such turns outlast the deadline of all who wait behind them.
- **Fix:** The client [gives back](unused-turns-fail-edits.md) a turn that comes for a caller who has gone.
- **Cost:** One round trip for each such caller, in place of 20 ms or more.
- **Test:** `TestEditorsThatHaveGivenUpKeepNobodyWaiting` in internal/verify/sim.
