# Two rebooted replicas waited for a node that was up

- **Found by:** A model developer, once, in seed 1007 of `TestSplittingSeeds`, which is not among those that CI runs. Thirty more runs of that seed passed.
- **How it showed:** Amid splits, one of three nodes went to another machine and back, and its replicas were empty. The other two lost power. After the faults, all three were up and in doubt. The status asked for a vouch, but in two groups that were `moving` it also said that the rebooted replicas were waiting for the third. The test's operator does not vouch while that is so, and the test ended after 30 s.
- **Cause:** Not found. Waiting for a vouch is right there, but naming a node that is up is not. Whether a vouch would have ended the wait is not known.
- **Fix:** None.
- **Test:** None, as the seed does not repeat it.
