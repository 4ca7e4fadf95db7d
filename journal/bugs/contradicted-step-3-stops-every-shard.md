# Keeping a contradicted node's history left every shard down

- **Found by:** A model tester, following the runbook.
- **How it showed:** If that node had rebooted, the vouch for it brought no leader.
- **Cause:** The vouch passed over contradicted replicas, and then reinstated them as doubtful, beside empty disks. One that had rebooted earlier kept a floor in the other history, which nobody could reach.
- **Fix:** To reinstate a replica also vouches for it, and a contradicted replica has no floor.
- **Cost:** None.
- **Test:** `TestOneVouchKeepsTheHistoryOfAContradictedNodeThatHasRebooted`.
