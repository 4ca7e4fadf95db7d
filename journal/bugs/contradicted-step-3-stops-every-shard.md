# Keeping a contradicted node's history left every shard down

- **Found by:** A model tester, following the runbook.
- **How it showed:** If that node had rebooted, the vouch for it brought no leader.
- **Cause:** The vouch passed over contradicted replicas, and then reinstated them as doubtful, beside empty disks.
- **Fix:** To reinstate a replica also vouches for it.
- **Cost:** None.
- **Test:** `TestOneVouchKeepsTheHistoryOfAContradictedNodeThatHasRebooted`.
