# Heirs on one node each downloaded the same bundle to compare it

- **Found by** a tester (a model).
- **Showed:** On three nodes, after one group had become four, each shared bundle was downloaded 4 to 6 times in a pass, on average.
- **Cause:** It was not the scrub, but [the read-back](each-heir-scrubs-whole-archive.md) that each of twelve replicas makes before it deletes its segment.
- **Fix:** A node's heirs have the same file, so one's comparison counts for the others for five minutes. In the test, the bytes that are read fall from 11.4 to 7.2 times those stored.
- **Cost:** A reading can be five minutes older than its hour when a segment leaves.
- **Left:** Each heir's leader still uploads a shared segment, and reads that back.
- **Test:** `sim.TestHeirsOnOneNodeReadTheirParentsBundlesBackOnce`.
