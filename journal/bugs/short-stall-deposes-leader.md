# A stall of under half a second deposes a leader

Open.

- **Found by:** [The fault suite](../fault-suite.md). Under a flood, five nodes failed `calm-without-faults` in 2 of 13 rounds, both beside another cluster.
- **How it shows:** On three cores of a crowded machine, one round in ten failed likewise. A build that logged each silence showed gaps of 376 to 438 ms between four nodes' frames, just before the terms rose. No node handed over for speed.
  In another of those rounds, a running node's connection for calls was dropped during another's clean stop, and seven writes got `outcome_unknown`. No answer was wrong.
- **Cause:** The promise excuses a node that gets no CPU for about half a second. But on a link that has been steady, a peer is silent after 175 ms. Whether those gaps were Linux's doing, or a queue of the flood's goroutines, is not known.
- **Why it is not fixed:** A follower cannot tell a stall from a power loss. To wait half a second would about double [the time for a failover](../failover.md), which other tests hold.
- **Fix to try:** Repeat it on an idle machine. If the gaps stay, have a node say in its heartbeats when batches begin to queue, and its peers wait longer.
- **Test:** `sim.TestAStallOfUnderHalfASecondDeposesNoLeader`, which is expected to fail.
