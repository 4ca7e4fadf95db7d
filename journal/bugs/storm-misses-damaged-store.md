# The storms did not count a damaged store as a lost disk

- **Found by:** Seed 141 of `internal/verify/sim/run.sh`, at `7aaba1c5`.
- **How it showed:** Of five replicas, two had a bit flipped in a file of rows, and the other three lost power. Every group asked for an operator. The test said that no disk was lost, so it did not vouch, and the cluster never recovered.
- **Cause:** The test was wrong. A node gives up a store whose rows are damaged, and its log goes too, as it can no longer be applied. That is a lost disk, and beside rebooted ones that make a majority [the group must wait](level-old-copy-passes-for-power-cut.md): a write may have been on the two lost disks and on one that is now an older copy. The test counted a deleted file of rows as a loss, and [a flipped bit only in the log](storm-operator-too-lenient.md).
- **Fix:** A flip in the rows counts if the node then gave that store up. It takes both, so neither a harmless flip nor a store that is given up for no cause excuses a wait. The seed, its faults and its limits are unchanged, and it passes once the operator vouches.
- **Not done:** The product could spare this wait. A replica could keep the end of its discarded log as its floor, and count as merely rebooted. That changes the rules of doubt and their model, and buys only time in a double fault.
- **Tests:** `sim.TestOnlyAFlipThatCostsTheStoreCountsAsALoss` for the judgement, and `sim.TestAPowerCutBesideDamagedRowsWaitsForAVouch` for the rule.
