# A group whose disks are all empty waits, and the status gives no advice

- **Found by:** A model tester. Release 0.3.0 has it.
- **How it shows:** All of a group's disks are empty, or from before its split. Its shards stay down, as they should. But the status gives no advice, and `vouch --all` says that no node is waiting. `recant cluster recover` does print a plan, with a gap.
- **Cause:** By the code, a replica counts as blocked only if some replica of its group has a log.
- **Fix:** None was tried. A replica could also count as blocked when it logs that all are empty.
- **Test:** `TestAGroupWhoseDisksAreAllEmptyAsksForAnOperator`, in internal/verify/sim, is expected to fail.
