# An audit through a node whose disk stalled waited for that disk

- **Found by** a model tester, on release 0.1.0.
- **Showed as** audits taking up to 18 s, although two sound replicas could answer.
- **Cause:** a node prefers its own replica, and cannot abandon a read that is under way.
- **Fix:** while its disk is stalled, it asks the other replicas first, and its own refuse. Only to ask them first was not enough: a hedge came back to it in one run of twenty.
- **Still open:** an audit that began to read in the second before the stall was noticed waits for the disk. The local attempt shares the caller's goroutine and memory, so it cannot be left behind.
- **Tests:** `TestANodeWhoseDiskStallsLeavesItsWorkToOthers`, and `TestAnAuditLeavesAReadThatHangs`, which is expected to fail.
