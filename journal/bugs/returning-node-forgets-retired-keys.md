# A contradicted node gave up its own sign-in policy

- **Found by:** A model tester, in [the fix for a kept history's revocations](kept-history-ignores-its-revocations.md).
- **How it showed:** Keys were retired. Two nodes came back from older images and were vouched for. The third returned, contradicted, and then accepted retired tokens and refused the operator's. So only a retired token could vouch for it.
- **Cause:** Its copy was later than the others' record, so it wrote that record again and adopted it. But its history had not been dropped: the operator had yet to choose.
- **Fix:** A node replaces its copy only once its own replica of the record's group, if it has one, has applied past the copy's version and lacks it.
- **Cost:** Until the operator has chosen, such a node serves only the routes, the status and a vouch. No format changes.
- **What it left:** The node [still adopted any later version](contradicted-node-takes-later-policy.md) of the other history.
- **Test:** `TestAContradictedNodeKeepsItsOwnSigningKeys`, in internal/verify/sim.
- **Since:** [Epochs and gaps](../gaps.md) have replaced that fix, and `TestAFencedNodeGoesByItsOwnPolicy` its tests.
