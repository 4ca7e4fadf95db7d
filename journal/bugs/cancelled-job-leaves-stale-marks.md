# cancelled-job-leaves-stale-marks

- **Found by:** A model tester, on release 0.1.0.
- **Showed as:** Records that a cancelled bulk resolution had resolved kept their mark for seconds.
- **Cause:** The marks were cleared only if the handler was still waiting when its chunk committed.
- **Fix:** The leader's term waits for the commit in its place. Single resolves do the same.
- **Cost:** None.
- **Test:** `TestTheMarkGoesWithAResolveWhoseJobIsCancelled`.
