# After a pause, `split_large_units` left the rest of a unit

- **Found by:** A model tester.
- **How it showed:** A rollback that was paused and resumed ended with 297 keys reverted and 304 `linked`, though nobody had edited any.
- **Cause:** Each driver worked out the unit's size afresh, without the keys already reverted, and took a group that had begun on it for one that had held it.
- **Fix:** A reverted key counts as it did before, and the size comes first. So every driver finds the same fate.
- **Cost:** A driver that comes back to a batch reads those values again.
- **Tests:** `sim.TestALargeUnitIsStillSplitAfterAPause`.
- **Later:** [Deleting indexes](deleted-indexes-leave-half-of-split-unit.md) during the pause still did it.
