# An old node outside the control group can take the layout that is not served

- **Found by:** A model developer, in the simulation, from what [split-swaps-contradicted-history](split-swaps-contradicted-history.md) left. It has not been run on real processes.
- **How it shows:** Four nodes split their group, and three go back to disks from before that. The two that are in the control group are vouched for. The other old node starts where only the node with the split layout reaches it. Once the network is whole, every read through it is still `unavailable`, and the status says that its layout has parted. If the vouched nodes reach it first, it serves. No wrong answer was seen, with four to six nodes.
- **Cause:** Both branches follow from its old layout, and it has no replica of the control group to tell it of the vouch. It takes the first, and then refuses the other.
- **Fix:** Branches are gone. The later [epoch](../epochs.md) fences the node, whichever layout it has taken, and it then fills again.
- **Test:** `TestAnOldNodeThatHearsTheOtherSideFirstFollowsTheRecovery` in internal/verify/sim.
