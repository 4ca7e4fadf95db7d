# A returning zone is taken for slow

Fixed. It has not run on nine machines again.

- **Found by:** A search for why [a zone's return slows jobs for 15 to 20 s](../nine-machines-again.md#a-zone-is-cut-off-for-60-s). Three nodes of one core were offered 12,000 changes a second amid repeated undos, and one was cut off for 55 s by a packet filter.
- **How it shows:** While it caught up and led nothing, that node was given [a speed](../shares-of-leaders.md) of 80%. Two seconds after it took its groups back, it passed half of them on, for 15 s. In the 8 s that were sampled, batches waited nearly all the time at a node that had stayed, and about a sixth of the time at this one.
- **Cause:** The gauge starts a node that it has not seen at the mean, which is high on a full cluster. So a node with no work seemed to have long waits. Its real lack of waits also made the others look as if they held it up, which sets off an estimate.
- **Fix:** The gauge leaves out a node that leads nothing and has no waits, unless its speed is so low that even this shows more.
- **Gain:** In the planner's test, a zone of like nodes got speeds of 65 to 70%, which left the cluster at 89 to 94% of its pace. It now keeps all of it. One more real run changed no speed and dropped nothing, against 106,500. That machine was less busy, and the first had been overloaded before the return.
- **Wrong guesses:** Sending the log took 1 to 3% of the senders' time. With only one small undo at the start, three runs dropped nothing and no job stood still, so nothing here waits for the partition's old connections.
- **Not explained:** The 3 s in which jobs nearly stopped on nine machines. Their data was cold, and this was not.
- **Test:** `plan.TestAZoneThatCatchesUpChangesNoSpeed`.
