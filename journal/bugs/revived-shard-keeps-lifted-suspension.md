# A revived shard kept a suspension that was lifted

- **Found by:** A model tester, on real processes.
- **How it showed:** An actor is resumed while one of a shard's replicas is down, and the other two are then destroyed. After the vouch, that shard refuses the actor with `actor_suspended`, and `recant actor list` does not name it. A suspension from that time is missing there in the same way.
- **Cause:** Each group has a row that follows the suspension's record. The revived group has its old row, and the leader of the record's group has already finished copying the record.
- **Fix:** After a recovery no shard serves until every record and row has [the newest order that any of them had](../gaps.md).
- **Test:** `TestARecoveredShardObeysTheSuspensionsThatItsSurvivorMissed`, in internal/verify/sim.
