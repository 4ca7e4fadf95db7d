# A spent follower took its backlog until its disk was full, and died

It was a regression of [orders-on-spent-disks-jam-reads](orders-on-spent-disks-jam-reads.md).

- **Found by:** A model tester, on processes with a small disk.
- **How it showed:** One node of three had 17 MiB of a 40 MiB reserve free, and had missed 30 MB of writes. When another node stopped, it took that backlog and exited with "no space left on device", and again at each start until it had room. With a reserve of 1 GiB it lived, but left as little as 15 MiB instead of 64. Nothing was lost.
- **Cause:** `takes` (internal/replication/replica/refusal.go) charged an append only its own bytes. Applying writes them again to history and rows, partly only at a checkpoint. And each group spent the same measure of the disk.
- **Fix:** A spent follower owes four times the bytes that it takes (debt.go). All groups' debts count against the next append, and against orders, until the disk has been measured after their checkpoint. A backlog must fit at that rate. An uncommitted entry still needs only its own bytes beside the debts, as the leader counted on this follower for it.
- **Cost:** A backlog of more than about a sixth of the room waits for checkpoints, 30 s apart, and meanwhile the node may count as having no room for orders. One that does not fit [leaves its group without a majority](full-follower-far-behind-makes-no-majority.md). [A restart](restart-forgets-disk-debts.md) took another fix.
- **Test:** `TestSpentFollowersLeaveRoomToApplyTheirBacklogs` and its neighbours, in internal/replication/replica. On processes, the tester's case now leaves 5 MiB, and 72 MiB with a reserve of 1 GiB and 64 groups.
