# A node that restarted on slow links served altered history

- **Found by:** A model tester, on real processes. The manual stated the limit.
- **How it showed:** A stopped node's history was forged, and it started with its links 600 ms late. For about 5 s its audits had a value that nobody wrote.
- **Cause:** The first comparison gave up after a fixed second, and the replica then served as long as it had a leader. A damaged replica never compared, and the heirs of an uncompared one were trusted.
- **Fix:** The comparison is repeated until enough answer, with a limit that follows the peers' pace. Until then the replica serves nothing, damaged or not, and nor do its heirs. A sole voter has nobody to differ from.
- **Cost:** Where no majority can give a chain, a restarted replica is unavailable until one can. It votes and replicates meanwhile.
- **Test:** `TestAForgedReplicaThatRestartsOnSlowLinksServesNothingFalse`, in internal/verify/sim. No test forges a damaged replica, or a parent.
