# A keeper on an old disk image made a majority that lacked a revocation

- **Found by:** a model, from the code.
- **How it showed:** One of the three nodes that had saved a revocation started from an old image, with the other two cut off. It and the remaining two served the token.
- **Cause:** Any `signin` with a good checksum was taken to hold all that the node had ever saved.
- **Fix:** Each save is noted in a mark that a reboot voids. Without a mark, or with a later one, the node counts as a keeper only once it has been sure, or an operator has vouched for it.
- **Cost:** While the policy's shard is down, nodes that have rebooted do not count, so a power loss of all nodes with one that stays down can stop every shard until the vouch, not only those that wait for it.
- **Test:** `TestAnOldDiskDoesNotMakeAMajority` and `TestAVouchLetsARebootedKeeperCount`.
