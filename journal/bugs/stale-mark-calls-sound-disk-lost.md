# A replaced disk's mark makes the current disk count as lost

- **Found by:** A model tester.
- **How it showed:** Two nodes were refilled on other machines, and later taken back to their first ones with their current folders. Nothing was served, and the recovery reported a gap.
- **Cause:** Any mark with a higher sequence is taken to show a loss, though a new log counts from zero.
- **Fix:** The mark also notes one group's term plus the version of its members. That never falls in one log, and a refill raises it. A log of another lineage that has passed it is no older copy, and counts as rebooted.
- **Not chosen:** A random series in the mark cannot tell a disk's successor from its predecessor, which is old. A new log that starts at a high sequence would make the right disk look lost after one start without it.
- **Cost:** 24 bytes more in the mark, which earlier releases ignore.
- **Left:** A mark from such a release, or one whose group the new disk never held, still calls the disk lost. That errs towards waiting.
- **Since:** The mark notes [each group's last entry](empty-start-erases-boot-mark.md) in place of that sum.
- **Tests:** `sim.TestTheMarkOfAReplacedDiskSaysNothingOfItsSuccessor` and `wal.TestAMarkTellsAnOlderCopyFromASuccessor`.
