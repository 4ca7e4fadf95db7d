# An unreadable index list, suspension or policy kept every shard shut

- **Found by:** A model tester, on real processes.
- **How it showed:** The only survivor was still healing. Every apply of the plan gave `outcome_unknown`, and the log repeated "the record changed".
- **Cause:** Three steps took a record that had been passed over for an absent one, and tried for ever to create it.
- **Fix:** `Shards.Put` leaves such a record alone, whichever step asks, and it is [deferred](recovery-skips-unreadable-rollback.md). The groups still get the newest suspension that any obeys. The nodes go by the leader's copy of the policy, to which the key of the operator's new token is added. An earlier recovery's unreadable record no longer keeps a later one from being recorded.
- **Cost:** The recovery takes a minute longer than one with no such record.
- **Left:** A record that no disk has cannot be replaced, as a new version is linked to the last. So that suspension cannot be lifted, nor that list changed, nor a token revoked, until a restore.
- **Test:** `TestARecoveryEndsThoughOldOrdersAreUnreadable`, in internal/verify/sim.
