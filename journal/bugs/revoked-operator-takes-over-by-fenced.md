# A revoked operator could take the cluster over through a fenced node

- **Found by:** A model tester, on real processes, before any release.
- **How it showed:** An operator who was revoked after a recovery called a fenced node, and left the serving nodes out of a new plan. That fenced them, voided every token, and gave the caller a new one.
- **Cause:** A fenced node goes by its own old policy, and nodes that were left out were never asked.
- **Fix:** It refuses to leave out a node of a later epoch that answers.
- **Since:** It also [has their policy judge the token](fenced-node-misses-revocations.md).
- **Test:** `TestARevokedOperatorCannotTakeOverThroughFencedNodes`, in internal/verify/sim.
