# Disks with half their reserve gone refused orders and revocations

It was what remained of [full-disks-refuse-orders-and-lists](full-disks-refuse-orders-and-lists.md).

- **Found by:** A model developer, and then reproduced in the simulation.
- **How it showed:** With 400 MiB of a 1 GiB reserve free on every node, a revocation, a suspension and a rollback's pause or cancel were `unavailable`. The token stayed good meanwhile.
- **Cause:** `checkSpace` (internal/replication/replica/space.go) gave system records half of the reserve. Peers said only whether they were full or spent, and an entry that no majority has room for [jams the log](full-disks-jam-the-log-and-reads-hang.md).
- **Fix:** A peer also says when under an eighth of its reserve is free, and system records go on until then. A follower takes a needed entry down to a sixteenth, so the rest covers what is in flight. A spent follower counts only while it lacks at most 256 KiB of the log, as it must take that along in one append.
- **Cost:** A field in the answer to a probe. On spent disks each such write waits at least 200 ms, until followers see that they are needed. Below an eighth, orders are still refused. [Lists of conflicts](spent-reserve-refuses-conflict-lists.md) took another fix.
- **Test:** `TestDisksWithHalfTheirReserveGoneTakeOrders` and `TestAnOrderThatNoMajorityCanTakeIsRefusedAndJamsNothing`, in internal/verify/sim.
