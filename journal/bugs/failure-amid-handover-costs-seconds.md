# A failure amid a change of leader cost one to two seconds

- **Found by:** A model developer, who looked for other slow failovers after [one in CI](stall-slows-the-next-failover.md). In the simulation, five kinds of fault struck each of three nodes at 26 moments of a handover.
- **How it showed:** Writes waited as below. Nothing was lost.
- **Tests:** `TestASuccessorThatFailsAtAnyStepOfAHandoverIsSoonReplaced`, `TestAFollowerDoesNotWaitForALeaderThatIsCampaigning` and `TestAVoteThatSplitsBesideADeafNodeIsSoonRepeated`, in internal/verify/sim.

| Case | Cause | Fix | Before | After |
| --- | --- | --- | --- | --- |
| A new leader goes deaf before its first entry commits | Only a leader that had committed it told the others to replace it | Any leader does | 2.0 s | 0.7 s |
| The successor is killed, or cut off, before it campaigns | The leader refused writes until Raft gave the transfer up | It calls the transfer off once the successor is silent | 1.0 s | 0.1 s, or 0.4 |
| The successor fails once its campaign has reached only the leader | The third replica still followed that leader, and so ignored its pre-votes | A pre-vote from the leader shows that it has stepped down | 1.0 s | 0.1 s, or 0.4 |
| A deaf leader's two followers campaign together | Each waited for the deaf node's vote | A candidate that has been refused a vote waits 100 ms and two rounds | 1.8 s | 1.0 s |

A successor that goes deaf before it has its votes still costs 1.0 to 1.25 s. Its heartbeats go on, so it is waited for like one whose disk is slow.
