# A replay erased a deposit

- **Found by:** a tester (a model).
- **Showed:** A deposit landed between a transaction's peek and its commit. The rerun took another branch, and saved over it.
- **Cause:** A rerun was shown its declared reads and scans as of their first moments, and its saves went over the state before the commit.
- **Fix:** All that a rerun is shown is as of just before the commit. The resolve declares whatever differs from the first run's. [The design](../replay-only-conflicts.md) has the reasons.
- **Cost:** A rerun's scan is read twice, to see whether the first run's covers it.
- **Test:** `replay.TestAFunctionIsShownOneMoment`.
