# Quick transactions starved a slower one

- **Found by:** A model tester, on release 0.3.0.
- **How it showed:** Beside a transaction every 20 ms, a function that took 200 ms ran again for all of its 10 s, and failed with `version_mismatch`.
- **Cause:** A client that always wins takes turns only once it hears `out_of_turn`, and most transactions never did. A run also took one turn at most, and only for a get.
- **Fix:** A transaction's result names the keys that it wrote out of turn. A transaction takes a turn at each busy key that it gets or saves, and after a loss takes them first, in order. After three losses on a key that it only reads, it takes a turn there too. An edit that has no turn at a busy key waits for one before its first save.
- **Cost:** The keys are new fields between nodes, so they need format 4. Two first runs can each hold a turn that the other wants, until one runs out. In one run of 32 callers on two shared cores, transfers among 4 accounts fell from 131 to 70 a second, and among 20 rose from 104 to 253.
- **Test:** `TestQuickJobsDoNotStarveASlowTransaction` in `client`, and `TestRuns` in `python`.
