# One cut link kept keys locked

- **Found by:** A model tester.
- **How it showed:** With the link between two of three nodes cut, some keys stayed locked, and scans, audits and feeds failed on every node.
- **Cause:** A lock's leader asked the deciding shard's leader only directly.
- **Fix:** After 300 ms without an answer, it also asks through each other replica of both groups.
- **Cost:** While a deciding shard is down, each locked group sends its inquiries to up to five more nodes, in batches.
- **Tests:** `sim.TestALockEndsThoughItsLeaderCannotReachTheDecider`.
