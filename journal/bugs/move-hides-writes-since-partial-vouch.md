# An earlier move hides the writes since a vouch for some shards

- **Found by:** A model developer, in the simulation, while fixing [split-hides-writes-since-partial-vouch](split-hides-writes-since-partial-vouch.md). It has not been run on real processes.
- **How it shows:** A group moves to other nodes, and all stop. Two of its former replicas start from disks from before the move, with most of the control group down. They are vouched for, and acknowledged writes follow. When the other nodes return, the group's present members serve their own history, which lacks those writes. The vouched replicas keep theirs, and are contradicted, so the status names their nodes. By the code, the same holds if the group was split and an heir has moved.
- **Cause:** Each history has a majority of its own members, and neither needs a node of the other.
- **Tried:** The fix for a split holds back the votes that the other history needs, and here it needs none. The vouched nodes cannot tell this run from a power cut at the moment of the copies, in which the runbook has them serve. The present members cannot tell it from a run with no vouch. So only a refusal of every vouch without the control group closes it, which takes that way out of a power cut away.
- **Fix:** A recovery begins [an epoch](../epochs.md) for all shards, and the later members are fenced when they return. The new writes stay, and theirs are salvaged and reported as a gap.
- **Test:** `TestWritesSinceARecoveryOutlastAnEarlierMove` in internal/verify/sim.
