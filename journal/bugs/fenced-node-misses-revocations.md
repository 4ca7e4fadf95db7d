# A fenced node let in an operator who was revoked later

- **Found by:** A model. It is what remained of [a takeover](revoked-operator-takes-over-by-fenced.md).
- **How it showed:** The revoked operator got that node's status, and sign-in did not keep them from a recovery there.
- **Cause:** A fenced node went by its own sign-in policy alone, and heard of no later change.
- **Fix:** For each status, plan, recovery or vouch, it asks every node for its policy. Those that have gone on without it answer, and the token must pass the newest of these as well as its own. A node that an operator has emptied has no say. A removed node is given no policy, so it refuses everybody, and says why it is fenced. Refusals and `/readyz` no longer name the salvage file or the keys of orders.
- **Rejected:** Keeping the later policy, which has [locked the last operator out](dropped-revocation-ends-last-operator.md) of going back. Using a recovery's reports, which a removed node is refused. Taking only a `--rescue` token while no later node answers: that shuts out the good operators too, and a node that has not heard of the recovery would still let both in.
- **Left:** A node that reaches no later one cannot tell whether they are destroyed or serving. It has the same disk and gets the same messages in both runs, and must let the operator in for the first, so this is [the boundary of the fault model](../../docs/promises.md#the-boundary-of-the-fault-model). Nodes of release 0.2.0 cannot be asked. The routes are judged by the node's own policy, as they only lead a client elsewhere.
- **Cost:** Each such call makes one more connection to every node, and waits up to 2 s for a silent one. An operator whom only the fenced history knows is refused until the later nodes are stopped or emptied. Nodes that serve do nothing more.
- **Test:** `TestAFencedNodeRefusesAnOperatorWhoWasRevokedLater` and its neighbours, in internal/verify/sim.
