# A leader whose disk stalled kept its shards

Also `stalled-leader-hangs-reads`.

- **Found by** a model tester, on release 0.1.0.
- **Showed as** writes and reads to a third of the keys waiting for the whole 20 s of a stall.
- **Cause:** a slow disk was noticed only by a sync that followers overtook. A read that hangs, with the write lock or without, makes no entry.
- **Fix:** the store reads one sector directly five times a second. Once that has gone unanswered for a second, the node hands over every group, and its peers do not choose it (`store/stall.go`).
- **Cost:** five small reads a second. A call that was made to the stalled node itself, and is already reading, still waits.
- **Test:** `TestANodeWhoseDiskStallsLeavesItsWorkToOthers`.
