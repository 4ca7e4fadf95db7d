# Undos outweigh jobs that are far behind

- **Found by:** [`weather.py zone-kill`](../slower-in-memory.md#nine-nodes), on nodes of one core amid repeated undos.
- **How it shows:** Jobs' work is dropped, mostly after the zone's return. The nodes that stayed lead its groups until it has caught up, which took 11 s in one run here. No answer is wrong.
- **Cause:** When people and replication leave less time than the reserves come to, jobs get their reserve's part of it, 10% against the 45% of a trace, an undo and copies. Watching finished rollbacks counts as a trace.
  In a profile of two full nodes, batches had 7 to 8% of the time, the running undo 15%, and that watching 4 to 6%. [A second cause](returning-zone-is-taken-for-slow.md) is fixed.
- **Why it is open:** [More time for jobs](../strain.md) stopped the drops, but missed the undo's gate and starved `recant verify`. [A class for the watching](../slower-in-memory.patch) still dropped work in one run of three, and may delay marks.
- **Test:** `budget.TestJobsThatAreFarBehindGetHalfOfWhatPeopleLeave` is expected to fail. They get a quarter.
