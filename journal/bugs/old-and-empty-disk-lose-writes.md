# An empty disk, an older copy and a laggard lost writes in silence

- **Found by:** A model tester, on real processes. The manual had put it outside the fault model.
- **How it showed:** With n3 stopped, 60 records were written and a token was revoked. Then n1 was emptied, and n2 rebooted on an older copy. The writes were gone, the token worked, and the status said whole.
- **Cause:** A poll counted one lost disk, which is no majority, and believed the rebooted one.
- **Fix:** Lost and rebooted disks that make a majority wait for an operator. `restart/suspects.go` has the rule and its three exceptions.
- **Not chosen:** To go on whenever the two other logs are level. In a group that was idle between the copy and the stop they are, so that loses the same writes. Level logs count only if both nodes have rebooted.
- **Cost:** A node that reboots while another's disk is being replaced needs a vouch, even if its disk is sound. So does a power cut that damages one disk while another replica is behind, which before format 4 means by any entry. Five of the first 180 seeds of the simulation end so.
- **A test changed:** Those storms had no operator, and they leave the nodes just what this bug does. They now have one, who only vouches, and only for this wait. The test fails unless, in each group that waits, most replicas are in doubt after losing power or a disk, and one has lost a disk.
- **Since:** Two of those exceptions [lost writes too](level-old-copy-passes-for-power-cut.md), and are gone. The storms' operator was [too lenient](storm-operator-too-lenient.md).
- **Test:** `TestALostDiskAndOlderCopiesDoNotRefillFromLaggards` and its neighbours, in internal/replication/restart. `TestARebootBesideAnEmptyDiskAndALaggardWaitsForAVouch` and `TestAPowerCutThatEmptiesOneDiskWaitsForAVouch`, in internal/verify/sim.
