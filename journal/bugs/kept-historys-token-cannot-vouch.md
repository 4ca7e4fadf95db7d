# The runbook's token for keeping a contradicted history could be refused

- **Found by:** A model tester, on real processes.
- **How it showed:** After the dropped side had retired keys, `cluster vouch n3` with n3's URL got 401, though n3 accepted the token. And if n3's history had no sign-in change of its own, n3 took only the other side's token.
- **Cause:** A URL only gives the cluster's addresses, so the call went to a node with the dropped policy. A node whose policy the other history has too follows that history's.
- **Fix:** Of the runbook. Step 3 now names the node's gRPC address, and both tokens. The tester's script got through in each of those ways.
- **Cost:** None.
- **Test:** `TestAContradictedNodeAcceptsNoTokenThatItsHistoryRetired` and its neighbour, in internal/verify/sim, hold which token that node takes.
- **Since:** [Epochs and gaps](../gaps.md) have replaced that fix, and `TestAFencedNodeGoesByItsOwnPolicy` its tests.
