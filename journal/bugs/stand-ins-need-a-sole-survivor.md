# Stand-ins make up for a missed move or split only beside a sole survivor

- **Found by:** A model developer, in the simulation, while fixing [the missed move](stand-in-cannot-revive-moved-group.md) and [the missed split](stand-in-cannot-revive-split-group.md).
- **How it shows:** Two of five replicas are down while the other three are replaced, and the newcomers are then destroyed. Their stand-ins stay `joining`, and reads are `unavailable`. It was also seen with one survivor, when the layout still listed the last move. By the code, the same holds for several survivors that missed a split, and for a split with an heir that is no longer on the survivor's node.
- **Cause:** A vouch has a replica commit new members or a seal on its own only if all the layout's other holders are empty stand-ins, and no move is listed.
- **Fix:** One plan names each group's voters and its source, which cuts any heirs that it lacks. All survivors are [frozen](../epochs.md) first, so the old members can elect none of them meanwhile.
- **Test:** `TestStandInsReviveAGroupWhoseSurvivorMissedMoves` in internal/verify/sim.
