# Many old rollbacks that fell behind together stayed behind

- **Found by:** the model that looked into a report from release 0.1.0, where a late write had no mark after 60 s beside 101 complete rollbacks.
- **How it showed:** in the simulation, two minutes after a restart, 33 of 110 rollbacks still took over 8 s to mark a late write.
- **Cause:** each chose the moment to catch up to before it queued for its turn. With a long queue that moment was by then older than the node's shared reading, so it had to queue again.
- **Fix:** it chooses the moment once it has the turn.
- **Cost:** none.
- **Test:** `TestManyOldRollbacksComeToFollowTogetherAgain` in internal/verify/sim.
