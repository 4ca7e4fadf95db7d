# One backup's missed cuts could end another's hold on its rows

- **Found by:** A model tester, from the code of release 0.1.0.
- **How it showed:** Not seen in a run. A group holds four pins, and each missed cut left one behind, so the running backup would have had to begin again.
- **Cause:** Nothing released the pins of an attempt that some other group had missed.
- **Fix:** Each attempt names the cut before, whose pin the leader releases.
- **Cost:** None.
- **Test:** `TestAttemptsAtOneCutDoNotCrowdOutAnotherBackup`, which covers the release and not the call.
