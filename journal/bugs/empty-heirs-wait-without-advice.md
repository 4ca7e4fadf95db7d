# A group whose disks are all empty waits, and the status gives no advice

Fixed.

- **Found by:** A model tester. Release 0.3.0 has it.
- **How it shows:** All of a group's disks are empty, or from before its split. Its shards stay down, as they should. But the status gives no advice, and `vouch --all` says that no node is waiting. `recant cluster recover` does print a plan, with a gap.
- **Cause:** A replica counted as blocked only if some replica of its group had a log.
- **Fix:** It also does once it has logged that all are empty, which passes over a newcomer and an heir whose parent is still there. It then shows no `waiting_for`: its poll keeps starting again, and would name nodes that are up.
- **Test:** `sim.TestAGroupWhoseDisksAreAllEmptyAsksForAnOperator`, which also requires that a vouch is refused.
