# A disk that hung as the store closed held up a stop for ever

- **Found by:** A model that read the journal for admitted limits.
- **How it showed:** In a unit test.
- **Cause:** A stop gave up only while a probe saw the disk hang, and the probes end before the store closes.
- **Fix:** Any stop gives up after two minutes.
- **Left:** A call that is already reading a stalled disk waits, since the system cannot interrupt that read. An unreadable sector of the log still stops the node, which then needs [its disk replaced](../../docs/runbook.md#replace-a-disk): to cut the log after what may be a passing fault could lose entries.
- **Cost:** A stop that is merely that slow ends as a crash does.
- **Test:** `node.TestAStopEndsThoughNothingNoticesItsHang`.
