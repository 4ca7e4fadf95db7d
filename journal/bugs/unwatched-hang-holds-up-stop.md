# A disk that hung as the store closed held up a stop for ever

- **Found by:** A model that read the journal for admitted limits.
- **How it showed:** In a unit test.
- **Cause:** A stop gave up only while a probe saw the disk hang, and the probes end before the store closes.
- **Fix:** Any stop gives up after two minutes.
- **Left:** [A get that is already reading](get-waits-for-hung-disk.md) a hung disk waited, which has since been fixed, and [an unreadable log](unreadable-log-stops-node.md) stops its node.
- **Cost:** A stop that is merely that slow ends as a crash does.
- **Test:** `node.TestAStopEndsThoughNothingNoticesItsHang`.
