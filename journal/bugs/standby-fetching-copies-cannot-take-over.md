# A standby that fetches copies cannot take over

- **Found by** a tester (a model).
- **Showed:** The standby missed a split and began to fetch copies, and the region was then lost. The takeover was refused for good.
- **Cause:** All mirrors of a group were replaced in place, before the other groups had caught up. No moment was left that all groups had.
- **Fix:** [One mirror of each group goes ahead](../standby-decisions.md), and the others keep the old cut until there is a new one. A takeover goes on from the last cut that some whole mirror of every group keeps.
- **Cost:** The second and third mirrors copy after the first, not beside it. It needs format 6 and more than one replica. A node that is down amid the copies can still cost the old cut.
- **Test:** `TestAStandbyCanTakeOverAfterAnyOfItsCopies` in internal/verify/sim, and `TestTheStandbyAlwaysCatchesUpAndKeepsACut` in internal/standby, whose model finds the old rule when it is planted.
