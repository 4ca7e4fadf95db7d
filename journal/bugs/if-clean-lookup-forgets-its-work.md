# A slow `if_clean` after a lookup began afresh each time

- **Found by:** A tester (a model).
- **How it shows:** Under a plan of 2.4 million records on one core, every attempt ran out of time.
- **Cause:** A leader kept the places for a minute from a call's start, which is also a call's limit.
- **Fix:** The minute begins when their last user has left.
- **Cost:** None.
- **Tests:** `index.TestPlacesOutlastACallThatRunsOutOfTime`.
