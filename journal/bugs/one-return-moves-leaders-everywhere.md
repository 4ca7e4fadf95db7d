# One node's return moves leaders all round the cluster

Fixed in the planner. It has not run on 72 machines again.

- **Found by:** [The undo at full size](../undo-at-full-size.md#the-old-questions). With no fault, about 30 groups of 144 changed leader at once, and changed back 5 to 35 s later.
- **A wrong guess:** That [relief](../even-leaders.md) plans anew when a node stands aside. On 72 like nodes that costs no further handover, and the return costs 2.
- **Cause:** When a node that had stood aside led again, relief dropped every handover, also those for [slow nodes](../shares-of-leaders.md) far away, and meant to plan them again.
  But it plans nothing while any node has missed a pulse, or while another is back and has yet to lead. So they all went home, and left again afterwards. The run's logs are gone, so only the pattern ties this to it.
- **Fix:** The handovers stand. Only the chains that begin at the returning node's neighbours are undone, for as far as each node has room for its own group.
- **Turned down:** Putting the new plan off until it can be made. It still differs from the old one, which grew under earlier speeds. With wandering speeds, the 10 s after a return had up to 23 handovers, and now have up to 11.
- **Test:** `plan.TestANodesReturnMovesOnlyTheLeadersAroundIt`, with 72 nodes of which ten are slow.

| Handovers at the return, and once the other node is well | Before | After |
| --- | --- | --- |
| Nothing else happens | 2; 0 | 2; 0 |
| Another node has missed a pulse | 22; 20 | 2; 0 |
| Another has yet to lead again | 22; 22 | 2; 2 |
