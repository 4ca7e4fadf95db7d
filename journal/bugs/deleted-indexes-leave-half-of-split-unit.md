# Deleting indexes during a pause left the rest of a split unit

- **Found by:** The model that fixed [the same after any pause](pause-leaves-half-of-split-unit.md), by reading.
- **How it showed:** In the simulation, 63 keys were reverted and 288 were `linked`, though nobody had edited any.
- **Cause:** The unit was too large only by its rows in indexes. Without them it fitted, so the next driver took a group that had begun to split it for one that had held it.
- **Fix:** A group's tally names the large units of the batches that it last closed. Once any group has begun on a unit, a driver goes by that, and not by the present indexes.
- **Cost:** A few bytes in the tally for each such unit. The limit on rows in indexes and this list are both of format 4.
- **Test:** `sim.TestAUnitIsStillSplitOnceItsIndexesAreDeleted`.
