# With a node lost every 5 s, an undo could take over twice as long

- **Found by:** The model of Harbor's undo, once it was [fitted to the run on 72 machines](../search-without-barriers.md).
- **How it showed:** The traces take 7.1 s when calm. With all of one node's groups lost every 5 s, four runs of eight took 13.5 s and four 18.9. The aim is twice the calm time, which holds for one group's leader, the driver or a split.
- **Cause:** A search ends only when every group is at rest. Each loss costs an election and the new leaders' shares, so a run that has not ended before the next loss pays for that too.
- **Wrong guess:** That a stand-in which searches its share in slices was the next gain. Most of a warm new leader's time was not its share, 0.7 s, but hearing the whole log again, 2.1 s.
- **Fix:** It is told [only the mentions that had readers in its group](../digests-for-new-leaders.md). The test's bound was once raised to 30 s, which hid this.
- **Test:** `trace.TestHarborsUndo`, with the first loss at each of 20 moments.
