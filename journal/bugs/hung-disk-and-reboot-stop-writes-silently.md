# Beside a hung disk, one reboot stops all writes

Open.

- **Found by:** A model tester.
- **How it showed:** A minute after one of three disks hung, another node rebooted. No write succeeded, the status said that every shard had a leader, and a vouch did nothing.
- **Cause:** The hung node still sends heartbeats, so it keeps its vote, and nobody counts as waiting for an operator. It cannot answer the rebooted node's poll, which needs a sync.
- **Fix to try:** Count a peer whose disk has stalled as silent. Stopping the hung node's process has that effect.
- **Tests:** `sim.TestARebootBesideALongHungDiskNeedsNoOperator`, which is expected to fail.
