# A node that had just restarted was shown as down

- **Found by** the simulation, during this round: `TestAContradictedReplicaKeepsItsHistory` failed in about one run of eight.
- **Showed as** a status that lacked the advice about a node which was already answering.
- **Cause:** a call had failed while the node was down, and gRPC then fails all calls until its next attempt, 100 ms later.
- **Fix:** a failed connection is dropped as soon as that node connects, or is reached.
- **Cost:** none.
- **Test:** `TestANodeThatHasReturnedIsCalledAtOnce`.
