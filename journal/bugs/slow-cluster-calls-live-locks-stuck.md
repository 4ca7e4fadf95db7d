# In a slow cluster, calls failed on the keys of a healthy transaction

- **Found by:** A model tester.
- **How it showed:** With messages of 0.8 s, reads and writes beside a transaction got `unavailable`.
- **Cause:** A lock counted as stuck after a fixed 4 s, which a sound attempt there exceeds.
- **Fix:** That time now runs from the end of the attempt's own patience, and grows with the round trip.
- **Cost:** In a slow cluster, a call waits longer before it fails on a lock whose shard is really lost.
- **Tests:** `sim.TestNoCallFailsForALiveLockInASlowCluster`.
