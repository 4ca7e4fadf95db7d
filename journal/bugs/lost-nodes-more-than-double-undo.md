# With a node lost every 5 s, an undo can take over twice as long

- **Found by:** The model of Harbor's undo, once it was [fitted to the run on 72 machines](../search-without-barriers.md).
- **How it shows:** The traces take 7.1 s when calm. With all of one node's groups lost every 5 s, four runs of eight took 13.5 s and four 18.9. The aim is twice the calm time, which holds for one group's leader, the driver or a split.
- **Cause:** A search ends only when every group is at rest. Each loss costs an election and the new leaders' shares, so a run that has not ended before the next loss pays for that too.
- **Fix:** None yet. A stand-in that searches its share in slices is the next thing to try. The test's bound was raised to 30 s for a short while, which hid this, and is back.
- **Test:** `trace.TestHarborsUndo` is expected to fail in this case. It still fails outright past 30 s.
