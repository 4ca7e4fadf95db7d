# Disks that were deep in their reserve refused some lists of conflicts

It was what remained of [spent-reserve-refuses-orders](spent-reserve-refuses-orders.md).

- **Found by:** A model developer, and then reproduced in the simulation.
- **How it showed:** With 400 MiB of a 1 GiB reserve free on every node, a list of conflicts whose trace had something to save was `unavailable`.
- **Cause:** `checkSpace` (internal/replication/replica/space.go) gives a trace a quarter of the reserve, and lists read only saved rows. A larger share would only move the limit, and take the room that revocations need.
- **Fix:** A trace goes on when a save finds no room, and each leader lays its unsaved spans over the saved rows. No stored watermark counts them. The list's calls say that they read in this way, and a leader that has not reached the list's moment refuses, so a new one cannot give a short list.
- **Cost:** A second copy of the unsaved spans, which the bounds on a trace's memory do not count. Each page has the driver ask every group twice. It needs format 3. Marks wait for room.
- **Test:** `TestDisksWithHalfTheirReserveGoneListConflicts` and `TestAListFromMemoryLosesNothingWhenLeadersChange`, in internal/verify/sim, and `TestOverlaysReadLikeSavedRows`, in internal/rollback/trace.

## Two more cases

| Case | Cause | Fix | Test |
| --- | --- | --- | --- |
| A plan that has just started | A part had to copy the plan's spans before it opened | It reads them in place until a save can copy them. It reports only its own rows as saved, so that a new leader adopts the plan again | `TestFullDisksListTheConflictsOfAPlanThatHasJustStarted`, `TestAPlanThatStartsOnFullDisksReadsLikeOneThatWasCopied` |
| A finalize on full disks, which a model tester found | The row that dates the new rules was an ordinary write | It may draw on the reserve, like an order | `TestFullDisksListConflictsAfterAFinalize` |

## Still open

A trace whose unsaved spans outgrow its memory is refused until there is room. Each later change is judged by those spans, and it has neither disk nor memory for them. A higher bound would only move the limit, and could end in a node that is killed.
`TestATraceThatOutgrowsItsMemoryOnFullDisksCanBeRead` is expected to fail.
