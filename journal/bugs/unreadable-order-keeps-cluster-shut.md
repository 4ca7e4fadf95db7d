# An unreadable index list, suspension or policy kept every shard shut

- **Found by:** A model tester, on real processes.
- **How it showed:** The only survivor was still healing. Every apply of the plan gave `outcome_unknown`, and the log repeated "the record changed".
- **Cause:** Three steps took a record that had been passed over for an absent one, and tried for ever to create it.
- **Fix:** `Shards.Put` leaves such a record alone, whichever step asks, and it is [deferred](recovery-skips-unreadable-rollback.md). The groups still get the newest suspension that any obeys. The nodes go by the leader's copy of the policy, to which the key of the operator's new token is added. An earlier recovery's unreadable record no longer keeps a later one from being recorded.
- **Later:** A record that no disk had could then never be changed, as a new version rested on the last. If the plan found history on no disk, the repair now writes such a record anew, with a whole value and no skip pointer. It takes the groups' or the nodes' copy, provided that the record's version is no higher.
- **Cost:** The recovery takes a minute longer than one with no such record. A suspension loses its giver and its reason. The groups know no index's name, so that list is emptied, and the indexes must be created again.
- **Left:** A record that is newer than every copy stays deferred. So does one whose last replica is lost after the plan, until another recovery.
- **Test:** `TestARecoveryEndsThoughOldOrdersAreUnreadable`, in internal/verify/sim.
