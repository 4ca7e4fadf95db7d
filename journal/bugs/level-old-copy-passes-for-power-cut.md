# An older copy that is level with a rebooted laggard passes for a power cut

- **Found by:** The model that fixed [the wider case](old-and-empty-disk-lose-writes.md), in the restart model.
- **How it shows:** One disk is emptied, one reboots on an older copy, and the third lags and reboots too. A group that was idle between the copy and the third's stop goes on without its later writes, and has no gap.
- **Cause:** That group's replicas see just what a power cut with one damaged disk leaves, which is meant to need no operator.
- **Fix to try:** Have a node's groups wait together if any shows a lag. That narrows it to a wholly idle cluster. Only a vouch after every such power cut would end it.
- **Test:** `TestAnOlderCopyThatIsLevelWithARebootedLaggardLosesNothing`, in internal/replication/restart, is expected to fail.
