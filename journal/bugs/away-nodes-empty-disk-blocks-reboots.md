# The empty disk of a node that was away kept two rebooted ones in doubt

- **Found by:** The independent check of the promises, once, on a machine that was short of cores. In the simulation, with the reboots tried at every 20 ms after the node's start, one moment in 31 showed it.
- **How it showed:** A node that had been away came back empty, and a second later both others rebooted. Some groups then had no leader, and the status asked for a recovery, although two disks had every write.
- **Cause:** Beside a node that is away, [a lost disk is a second loss](away-stand-in-loses-silently.md), so it must hear from a replica that is not in doubt. The two had logged the change that gives the vote back, but not that it was committed.
  So they polled the third, and counted it twice: as away, and as lost.
- **Wrong guess:** That an empty replica with a vote cannot answer a poll, and so should get its copy first. It answers, and a reboot 20 ms later did no harm.
- **Fix:** The rule counts only the disks of the two voters that stayed. The model of restarts loses no entry in 4,000 seeds of each setup.
- **Undone:** Either of the two may have made a majority with the third by then, so going on [can lose writes](level-old-copy-passes-for-power-cut.md). They wait for a vouch.
- **Test:** `TestRebootsAsAnEmptyDiskGetsItsVoteBackWaitForAVouch`, in internal/verify/sim.
