# A lock in `fanout.ReadThrough` stopped simulated time

- **Showed:** `TestTheGroupsLinkAndRevertThroughFaults` hung once.
- **Cause:** One group's reply waited on a mutex while another's was being taken, and taking can wait. The simulation's clock stands still while any goroutine waits on a mutex. Real nodes were not affected.
- **Fix:** The lock is a channel. The hang was not reproduced, and has no test of its own.
