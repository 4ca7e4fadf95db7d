# A contradicted node emptied itself when it was upgraded

- **Found by:** A model tester, on real processes, before any release.
- **How it showed:** Before `finalize`, a node that 0.2.0 had kept as contradicted salvaged 32 acknowledged writes and emptied itself, with no gap and no advice.
- **Cause:** They were its last, so it did not know them to be committed. Such writes get a gap and advice about the salvage, but format 2 has a place for neither.
- **Fix:** Before format 3, the node stays fenced and keeps its data, and the status names its salvage.
- **Test:** `TestAContradictedNodeKeepsItsLastWriteWhileTheFormatHasNoGaps`, in internal/verify/sim.
