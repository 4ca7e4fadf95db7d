# Two rebooted replicas waited for a node that was up

- **Found by:** Model developers, once in seed 1007 of `TestSplittingSeeds`, and once in seed 2 of `TestUnitSeeds`. Neither seed repeats it.
- **How it showed:** Amid splits, one of three nodes lost part of its disk, and the other two lost power. All three came up in doubt. The status asked for a vouch, but also said that the rebooted replicas were waiting for the third node, which was up. The test's operator does not vouch while that is so.
- **Cause:** The third node still had the parent, without its seal. That parent waited for an operator, rightly, so the node made no heirs, and the other nodes' heirs got no answer from it. The status showed the parent's state under each heir, and the heirs' wait beside it.
- **Fix:** The status leaves out a wait for a node whose parent waits only for an operator. The advice is then that for a lost disk beside rebooted ones. A vouch ends the wait, and loses nothing.
- **Test:** `TestHeirsNameNoNodeThatItselfWaitsForAnOperator`, in internal/verify/sim. Without the fix it gives the same status as the two seeds.
