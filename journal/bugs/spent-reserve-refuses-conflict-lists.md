# Disks that were deep in their reserve refused some lists of conflicts

It was what remained of [spent-reserve-refuses-orders](spent-reserve-refuses-orders.md).

- **Found by:** A model developer, and then reproduced in the simulation.
- **How it showed:** With 400 MiB of a 1 GiB reserve free on every node, a list of conflicts whose trace had something to save was `unavailable`.
- **Cause:** `checkSpace` (internal/replication/replica/space.go) gives a trace a quarter of the reserve, and lists read only saved rows. A larger share would only move the limit, and take the room that revocations need.
- **Fix:** A trace goes on when a save finds no room, and each leader lays its unsaved spans over the saved rows. No stored watermark counts them. The list's calls say that they read in this way, and a leader that has not reached the list's moment refuses, so a new one cannot give a short list.
- **Cost:** A second copy of the unsaved spans, which the bounds on a trace's memory do not count. Each page has the driver ask every group twice. It needs format 3. Marks wait for room.
- **Test:** `TestDisksWithHalfTheirReserveGoneListConflicts` and `TestAListFromMemoryLosesNothingWhenLeadersChange`, in internal/verify/sim, and `TestOverlaysReadLikeSavedRows`, in internal/rollback/trace.
- **Still open:** A trace that must save to stay within its memory, or to adopt its plan's rows, is refused until there is room. The first has nowhere to put its spans. The second could lay the plan's rows under its own, which every reader would have to learn; a part that merely skipped the adoption would trace from the start of history. `TestATraceThatOutgrowsItsMemoryOnFullDisksCanBeRead` and `TestFullDisksListTheConflictsOfAPlanThatHasJustStarted` are expected to fail.
