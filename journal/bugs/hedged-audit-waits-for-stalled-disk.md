# An audit through a node whose disk stalled waited for that disk

- **Found by** a model tester, on release 0.1.0.
- **Showed as** audits taking up to 18 s, although two sound replicas could answer.
- **Cause:** a node prefers its own replica, and waited for that attempt even once another replica had answered. It shared the caller's goroutine.
- **Fix:** the local attempt has its own goroutine, and is left behind. If the second replica fails, a third is asked. While its disk is known to be stalled, a node asks the others first, and its own replicas refuse.
- **Cost:** a goroutine for the local part of an audit, a scan or a read of the past.
- **Tests:** `TestAnAuditLeavesAReadThatHangs` and `TestANodeWhoseDiskStallsLeavesItsWorkToOthers`, in internal/node.
