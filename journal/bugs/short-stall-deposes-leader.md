# A stall of under half a second deposes a leader

Fixed.

- **Found by:** [The fault suite](../fault-suite.md). Under a flood, five nodes failed `calm-without-faults` in 2 of 13 rounds, both beside another cluster. On [72 busy machines](../where-time-goes.md#the-undo-of-040) a node lost all its groups about every 9 s.
- **How it shows:** A build that logged each silence showed gaps of 376 to 438 ms between four nodes' frames, just before the terms rose. No answer was wrong.
- **Cause:** The promise excuses a node that gets no CPU for about half a second. But on a link that has been steady, a peer was silent after 175 ms.
- **A wrong belief:** that a follower cannot tell a stall from a power loss, so that to wait longer would double [the time for a failover](../failover.md). It can. A stalled process's kernel goes on acknowledging the follower's heartbeats, and `TCP_INFO` says when it last did. A machine that is off or cut off acknowledges nothing, and a process that has ended closes its connections.
- **Fix:** A peer whose machine still answers gets the longest patience, 600 ms. Nothing new is sent. The price is that a process which stays stopped is replaced after 625 ms, where it was 175.
  A machine that its host freezes as a whole still looks like a lost one. Behind a proxy that acknowledges, a lost one looks stalled.
- **Tests:** `sim.TestAStallOfUnderHalfASecondDeposesNoLeader` and `TestALostLeaderIsReplacedInTimeAndItsFollowersSayWhy`. The first used to cut the links for 400 ms, which no follower can tell from a cut that lasts. It now stalls the process, for 490 ms and on links that have become impatient.
