# A get that is already reading a hung disk waits

Fixed.

- **Found by:** A model that read the journal for admitted limits.
- **How it shows:** A leader's disk hangs during a read of current values. Within about a second the node hands over its groups, and new calls are answered. The first call waits until the disk answers or its caller gives up. Audits, scans and reads of the past move to another replica.
- **Cause:** The system cannot interrupt that read, and a call to a leader on the same node runs on its caller's goroutine (`attemptAsModeSays` in internal/replication/route).
- **A wrong belief:** that the whole call would have to run apart from its caller, which changes who owns its memory. A read waits for the disk in its wave, and a wave only fills caches.
- **Fix:** A wave that is not empty runs on a goroutine of its own (`route.UnlessStalled`). The call leaves it once the disk is stalled and another node leads, and is sent there. A read from memory pays nothing. A person's read through the Go client or another node is [hedged](../reads-without-the-leader.md) long before.
- **Marks** that are not in memory were still looked up on the caller's goroutine. `Index.Mark` now does that apart too, on copies of the keys. It costs such a read a goroutine, as it does a read by a follower.
- **Left:** A read that misses the caches just after its wave has filled them still reads on its caller's goroutine. The disk would have to hang between the two.
- **Tests:** `node.TestAGetLeavesAReadThatHangs`, `node.TestAGetLeavesALookUpOfMarksThatHangs`.
