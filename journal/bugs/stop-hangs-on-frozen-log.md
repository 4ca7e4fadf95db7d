# A clean stop waited for ever on a frozen log

- **Found by:** A model developer, reading the code, and then reproduced in the simulation.
- **How it showed:** The log's volume froze within a second of a follower's or a leader's last write. The node was asked to stop, and never returned.
- **Cause:** A stop waits for every task, and the stamps' last advance was waiting for the disk. Any other hung write held it up in the same way.
- **Fix:** Once a stop has been asked for, a node whose disk then hangs for 15 s says so and exits with 1 (`node/hungstop.go`). It closes nothing first, so its locks last as long as its writes can.
- **Cost:** The next start is as after a crash. Linux does not reap a process that has a thread in an uninterruptible wait, as under `fsfreeze`, until the disk answers. Any stop now [ends after two minutes](unwatched-hang-holds-up-stop.md).
- **Test:** `TestAStopEndsThoughTheLogHangsJustAfterAWrite`, in internal/verify/sim.
