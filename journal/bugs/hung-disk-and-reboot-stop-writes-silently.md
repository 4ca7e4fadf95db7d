# Beside a hung disk, one reboot stops all writes

- **Found by:** A model tester.
- **How it showed:** A minute after one of three disks hung, another node rebooted. No write succeeded, the status said that every shard had a leader, and a vouch did nothing.
- **Cause:** The hung node still sends heartbeats, so it keeps its vote, and nobody counts as waiting for an operator. It cannot answer the rebooted node's poll, which needs a sync.
- **Fix:** A hello says whether a write has waited five seconds for its sender's disk. Such a node counts as silent in taking its vote, giving that back and asking for an operator. The status shows no leader for a group that waits, and a recovery leaves the node out.
- **Cost:** A field in the hello, so the fix waits for the finalize of format 4.
- **Tests:** `sim.TestARebootBesideALongHungDiskNeedsNoOperator` and `sim.TestARebootJustAfterADiskHangsAsksForAVouch`.
