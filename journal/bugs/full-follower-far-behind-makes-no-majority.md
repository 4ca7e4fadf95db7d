# A full follower that was far behind made no majority

It was what remained of [orders-on-spent-disks-jam-reads](orders-on-spent-disks-jam-reads.md).

- **Found by:** A model developer, in the simulation. It has not been shown on processes.
- **How it showed:** A follower that had spent half of its reserve missed more entries than its peers keep in memory. The leader then stopped. Two of three replicas were up, but reads were `unavailable` until the leader was back or the follower had room. Nothing was lost.
- **Cause:** A follower that lacks older entries must fetch them or a copy, and `receive` (internal/replication/replica/raft.go) started no fetch on a nearly full disk.
- **Fix:** Such a follower [is replaced](../placement-by-bytes.md) while its group has a majority, if a node has room. If it is needed first, it fetches entries from the leader's log, down to a sixteenth of its reserve. They count [as debts](backlog-fills-spent-follower.md) until the fetch's own checkpoint. Refusing orders while any replica lags would again have left a leaked token good.
- **Cost:** The backlog comes out of the reserve. One that does not fit there, or has left the peers' logs, still [leaves the group without a majority](backlog-with-no-room-makes-no-majority.md) until there is room. A copy has no bound that fits in the reserve.
- **Test:** `TestASpentFollowerTakesABacklogThatHasLeftTheLeadersMemory` and `TestAFollowerThatCannotCatchUpIsReplacedWhileItsGroupHasAMajority`, in internal/verify/sim.
