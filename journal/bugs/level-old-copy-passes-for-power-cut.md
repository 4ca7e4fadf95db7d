# An older copy that is level with a rebooted laggard passes for a power cut

- **Found by:** The model that fixed [the wider case](old-and-empty-disk-lose-writes.md), in the restart model.
- **How it shows:** One disk is emptied, one reboots on an older copy, and the third lags and reboots too. A group that was idle between the copy and the third's stop goes on without its later writes, and has no gap.
- **Cause:** That group's replicas see just what a power cut with one damaged disk leaves, which was meant to need no operator.
- **Fix:** Lost and rebooted disks that make a majority wait, whatever their logs look like. A model that aims at such mixes then found four more silent losses, which are closed too:

  | What was believed | Now |
  | --- | --- |
  | A disk that is put back while most are lost | It counts as rebooted |
  | That the lost disk of a node that is away is no loss | It is one while that node's vote is being taken or given back |
  | That a floor which is on no disk, and is not known to be committed, was never acknowledged | A census gives up only what a newcomer alone held |
  | That a folder which peers know to be superseded has merely rebooted | It counts as lost |
- **Measured:** Seeds of 2,000 in which the model loses an entry.

  | Rules | Three | Three, one away | Five |
  | --- | --- | --- | --- |
  | As they were | 119 | 105 | 97 |
  | Level logs show nothing | 37 | 50 | 71 |
  | Nor does putting a disk back | 12 | 31 | 51 |
  | With the census and superseded folders | 0 | 17 | 0 |
  | With the node that is away, in 3,000 seeds | 0 | 0 | 0 |
- **Cost:** These now need `vouch --all`, though nothing is lost: a power cut that spoils one log, or that comes while a disk refills; putting back one right disk of a lost majority; and the cases of [two](lost-floor-stops-sound-majority.md) earlier [fixes](away-nodes-empty-disk-blocks-reboots.md), which are undone. Format 4 has a field more in the poll and in the log.
- **Tests changed:** Seven simulations required service with no operator in those cases. They now require the wait, and a vouch or recovery with no gap. Two that need a contradiction now go back to snapshots of their machines, since machines that they had left give themselves away.
- **Left:** Most disks going back with none known to be old, which is [the boundary](../fault-boundary.md).
- **Test:** `TestNoMixOfDisksLosesAnEntryUnlessMostAreOldUnawares`, in internal/replication/restart, and `suspects_test.go` in internal/verify/sim.

With these rules, two of the model's planted errors lost no entry in 5,000 seeds, as a second rule now stops each. Hidden losses are now planted in the directed runs, where one disk is old unawares. A census of one answer is planted together with a hidden least floor, and that is also planted by itself. A seed counts only if it is clean without its error, and for the census, clean with the hidden least floor alone.
