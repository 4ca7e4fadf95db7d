# A node whose disk stalled kept winning votes that it could not use

- **Found by:** A model tester, with `fsfreeze`.
- **How it showed:** A node's disk froze just before it asked for its groups back. Writes through sound nodes waited for 2.6 to 4 s, and terms rose by 2 to 6. Nothing was lost.
- **Cause:** The node asked until a write had waited for five seconds. It was given the votes, could not lead before its own sync, and the voters waited for Raft's timer. Its own timer ran too, and its peers' pre-votes were enough to begin another term.
- **Fix:** Pre-votes count only once the replica's earlier writes are durable, as votes do. So one stall costs a group one term. A node also asks for no group while a write has waited for half a second.
- **Not chosen:** To ask for votes only after the sync would add a sync to every election. To forbid campaigns on a slow disk could leave nobody to elect.
- **Cost:** A candidate's new term waits for that replica's earlier writes, behind which its own record would have waited anyway. In the simulation, with every sync at 0.3 or 1 s, three replicas elect as quickly as before. A node whose syncs take over half a second may get its groups back later.
- **Left:** A stall that begins just before the node asks still costs a second. [The next vote could also split](vote-splits-beside-stalled-node.md), which is fixed.
- **Tests:** `TestANodeWhoseLogStallsCostsItsGroupsOneElection` and `TestANodeAsksForNoGroupWhileItsDiskStalls`, in internal/verify/sim.
