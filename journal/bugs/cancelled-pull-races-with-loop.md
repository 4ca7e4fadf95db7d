# A cancelled pull raced with the loop

- **Found by:** The race detector, once, in the simulation of a standby.
- **How it showed:** The loop wrote a function's results after that had returned. Its caller had an error by then, and used neither.
- **Cause:** `inLoop` returns when its context ends, and its function still runs. `logCursor.next` gave it named results.
- **Fix:** It shares only its own variables, and reads them only if the function has run.
- **Test:** The standby's simulations, under the race detector.
