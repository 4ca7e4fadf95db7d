# Leaders sent a full follower its backlog without pause

- **Found by** a model tester, on release 0.1.0.
- **Showed as** 600 MiB a second to a node that refused all of it.
- **Cause:** the follower stripped the entries and acknowledged the empty append, which Raft takes as leave to go on.
- **Fix:** it does not answer, and the leader offers a full follower its backlog once a second. A full replica starts no copy either.
- **Cost:** a follower that is nearly full may start to catch up a second later.
- **Test:** `TestTheBacklogOfAFullFollowerIsNotSentWithEachWrite`.
