# A node that led again at once did not get all its groups back

Fixed in the planner. It cost only balance, and has been seen only in the planner's model.

- **Found by:** Reading the fix for [a return that moved leaders everywhere](one-return-moves-leaders-everywhere.md), which brought it in.
- **Cause:** A returning node's own groups were given back only by a plan that saw it up, and leading under half of them. But it asks at once for those that were not passed on, so its first pulse may show it leading half.
  The rest then stayed where they were, while any other node was away or slow. With 24 nodes and two lost, that was four of its eight.
- **Fix:** The handovers that are undone at a return include the node's own.
- **Test:** `plan.TestANodeThatLeadsAtOnceGetsAllItsGroupsBack`.
