# A contradicted node accepted tokens that its history had retired

- **Found by:** A model, by reading [an earlier fix](returning-node-forgets-retired-keys.md). A model tester showed it on real processes, twice in two runs.
- **How it showed:** Keys were retired. Two nodes came back from older images and were vouched for, and there a subject was revoked. The third returned, contradicted, and then accepted the retired tokens and refused the operator's. So only a retired token could vouch for it.
- **Cause:** A node's copy of the policy takes any later version, and the other history had the later one.
- **Fix:** A contradicted node compares the copy with the policy in its own replica. If they differ, it serves only the routes, the status and a vouch. It judges those by its replica's policy and the copy's revocations, which is what will hold if its history is kept. It serves as before once the record's leader has said that it has the replica's version too. A node whose layout has parted does the same.
- **Rejected:** Refusing the later version. A node can hear of it before it is contradicted, and the others count on that node as a keeper.
- **Cost:** Such a node is not ready until the operator has chosen. While it cannot ask that leader, the same goes for one that lost no sign-in change, and its three calls then ignore keys that only the others have retired. Nodes have one more call, `signin.VersionAt`. No format changes.
- **Limits:** Until it finds that it is contradicted, a node goes by the others' policy, as they do. So does one with no replica of the record's shard.
- **Test:** `TestAContradictedNodeAcceptsNoTokenThatItsHistoryRetired` and `TestAContradictedNodeThatLostNoSignInChangeGoesByTheLaterPolicy`, in internal/verify/sim. The tester's script passes too, with and without a split.
- **Since:** [Epochs and gaps](../gaps.md) have replaced that fix, and `TestAFencedNodeGoesByItsOwnPolicy` its tests.
