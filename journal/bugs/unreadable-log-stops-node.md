# An unreadable log stops its node

- **Found by:** A model that read the journal for admitted limits.
- **How it shows:** A read of the log fails with a disk's error, and the node does not start. The other replicas serve. The node needs [its disk replaced](../../docs/runbook.md#replace-a-disk).
- **Cause:** `replay`, in internal/replication/wal, ends the log at a frame with a bad checksum, but returns any error of a read.
- **Fix:** None, and none was tried. To end the log there too would discard all that follows. If the fault is a passing one, as of storage that most replicas share, that would turn an outage into a loss of acknowledged writes.
- **Test:** `wal.TestALogWithABadSectorOpensAsOneThatHasLostSomething`, which is expected to fail.
