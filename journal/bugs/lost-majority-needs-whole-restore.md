# A shard that lost its majority for good needed a restore of the whole cluster

- **Found by:** A model that read the journal of release 0.1.0 for admitted limits.
- **How it showed:** With two of a shard's three machines destroyed, its reads stayed `unavailable`, though the third had the records. Removing the two and a vouch changed nothing. The runbook's only way on was a restore, which lost the healthy shards' writes since the backup too.
- **Cause:** Only a majority of a group can change its members, so no new node can join it. A lost member can come back with an empty disk, but that takes its `node.json`, which was destroyed with it.
- **Fix:** `recant stand-in` makes a member's `node.json` again from any other member's. The stand-ins fill from the best log that is left, by the rules for any emptied disk, so entries that the survivor had not yet seen committed are kept too. While most of a group's disks are lost, a stand-in waits for a vouch. That puts the loss on record, and skips the terms that the lost disks may have used. The status says what the vouch gives up. The runbook has the steps, under "Lose a majority".
- **Not chosen:** A backup that reads the survivor. It would have to stop writes without the lost shard, let a caller in where the sign-in policy cannot be confirmed, and sign a checkpoint with a hole. It would also drop the end of the survivor's log. A cut at the survivor's stamp has no rows for the other groups, and loses their later writes.
- **Tried:** A vouch for every majority of lost disks, and not only for stand-ins. Five tests in the simulation failed, as they expect two emptied or old disks to fill from a running third with no operator. That was left so, and [lost writes in silence](silent-refill.md) until every lost majority was made to wait.
- **Left:** Writes that only the lost disks held are gone, and [what was built on them stays](revived-shard-leaves-dependents.md). A stand-in needs the lost node's address.
- **Cost:** One command. A stand-in's `node.json` has the member `stand_in`, and keeps it, so that node asks for a vouch after any later loss of most disks too.
- **Test:** In internal/verify/sim, `TestAShardIsRevivedFromItsLastReplica`, `TestEveryShardIsRevivedFromTheLastNode`, `TestTheOtherShardsServeOnWhileOneIsRevived`, `TestALostMajorityIsNotGivenUpWithoutAVouch` and `TestLostDisksThatTurnUpAfterAVouchServeNoSecondHistory`. On real processes, `standin.txtar`. Under 12 writers and a running rollback, two of three nodes and three of seven were also killed and deleted. None of 5,400 to 8,100 acknowledged writes in each of three runs was lost.
