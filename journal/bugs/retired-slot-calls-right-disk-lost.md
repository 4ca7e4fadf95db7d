# After a split and a replaced disk, the right disk counted as lost

- **Found by:** A model tester, on the fix of [empty-start-erases-boot-mark](empty-start-erases-boot-mark.md), which caused it. No release has it.
- **How it showed:** Groups split, and two of three disks were later replaced, with no reboot. Both nodes then started once on empty volumes, and got their right disks back. No shard had a leader, and a vouch was refused, though nothing was lost.
- **Cause:** The boot mark keeps the slot of a group that the node has left, of which a refilled disk knows nothing. A log that lacked a marked group, and was ahead in none, was taken for a copy from before a split.
- **Fix:** The mark also has the lineage and sequence of the last log to take part. That log is excused, and stays so through starts in doubt. An earlier copy of it is not.
- **Not chosen:** Clearing a slot at its tombstone misses a group that was left while the disk was being replaced. It would also excuse a copy from before a split whose heirs have both moved.
- **Cost:** 16 bytes in the mark. A disk that lacks such a group, has run on another machine, and returns no further in any group, still counts as lost until it has heard its peers.
- **Tests:** `TestTheLastDiskNeedNotHaveAGroupThatTheNodeHasLeft` and `TestACopyOfTheLastDiskFromBeforeASplitIsLost`, in internal/replication/wal.
