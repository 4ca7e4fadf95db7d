# Nodes that were all a second late served nothing

- **Found by:** A model that read the journal of release 0.1.0 for admitted limits.
- **How it showed:** Every message between three nodes took 400 ms to a second more. At 400 ms most writes failed, and at a second all did, though every node was up.
- **Cause:** The times for elections, pings, dials, news of the time and news of revocations were fixed, and a round trip outlasted them.
- **Fix:** They [follow the measured pace](../slow-clusters.md). This page once said that to wait longer would weaken the promise on revocations. It does not: a request waits for news that was asked for at most 2 s before it came.
- **Tests:** `starved_test.go`, in internal/verify/sim.
