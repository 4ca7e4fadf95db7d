# Mirrors wait for ever for another to fetch a copy

- **Found by** a tester (a model).
- **Showed:** Two mirrors of a group logged that they needed a copy, and never fetched one. The cut stood still with every node up, and the status said "could take over". On nine machines a bulk load was enough.
- **Cause:** A mirror waited for any earlier one that ran, taking it to be fetching. That one might need no copy, or be unable to fetch one. A mirror that once needed a copy never pulled again, even from a neighbour that had its entries.
- **Fix:** [One function decides](../standby-decisions.md). A mirror waits only for the scout, which says that it needs a copy, and which gives way once it has failed three times more than another. A stranded line goes on asking. History is awaited only from a mirror that has not failed to fetch it.
- **Cost:** In format 5 no mirror waits for another, so each may copy from afar.
- **Test:** `TestNoMirrorWaitsForOneThatCannotCopy` in internal/verify/sim, and `TestTheStandbyAlwaysCatchesUpAndKeepsACut` in internal/standby, whose model finds the old rule when it is planted.
