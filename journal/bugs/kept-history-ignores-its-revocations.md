# After a contradicted node's history was kept, its revocations did not hold

- **Found by:** A model tester.
- **How it showed:** ann was revoked. Two nodes came back from older images and were vouched for, and there bob was revoked. The operator kept the third node's history. `_signin` then listed ann, yet her token wrote on every node. At the next change of `_signin`, bob's revocation ended.
- **Cause:** A node takes only a later version of the policy, and saves it outside `data/`. The dropped history had the later one. A leader's answer of an older version counted as confirming it.
- **Fix:** The leader now says when the record is at another version. A node whose copy is later writes the record again as `_cluster`, which replaces every copy, and is not sure of the policy until then. It adds the copy's revoked tokens and subjects, so that the repair revives none of those.
- **Rejected:** Setting the copy back. The keepers pass the latest version round, and marks and caches go by it.
- **Cost:** Such a node serves nothing until that write succeeds. The dropped history's other sign-in changes, such as retired keys and the end of what an operator handed out, now lapse at once, where they lapsed at the next change; the node logs that. Until the record's shard has a leader, [the keepers can still confirm the dropped copy](keepers-confirm-dropped-policy.md). The leader's reply sets one more field. No format changes.
- **Test:** `TestTheRevocationsOfAKeptHistoryHold`, in internal/verify/sim.
- **Since:** [Epochs and gaps](../gaps.md) have replaced that fix, and `TestGoingBackToAFencedDiskLetsInNobodyWhomEitherHistoryRevoked` its tests.
