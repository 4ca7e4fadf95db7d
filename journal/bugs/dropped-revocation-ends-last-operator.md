# Keeping a contradicted node's history could leave no operator's token

- **Found by:** A model tester, on real processes.
- **How it showed:** After a wrong vouch, the only operator's token is replaced on the side that is later dropped, with a key that only that side lists. Neither token can vouch for the contradicted node, and neither works afterwards. security.md promises that no change leaves the cluster without an operator.
- **Cause:** The merge of two policies kept the dropped history's revocations, but not its keys.
- **Fix:** Policies are no longer merged. A fenced node goes by its own, [once the other side is stopped or emptied](fenced-node-misses-revocations.md). Going back to it voids every token, and [gives the operator a new one](../gaps.md#tokens).
- **Test:** `TestAFencedNodeAcceptsItsOwnOperatorsToken`, in internal/verify/sim.
