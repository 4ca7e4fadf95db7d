# A start on an empty disk erased the machine's evidence against an older copy

- **Found by:** A model tester, on the fix of [level-old-copy-passes-for-power-cut](level-old-copy-passes-for-power-cut.md).
- **How it showed:** One of three nodes lagged. The other two started once on empty disks, and were then given older copies, with no reboot. The group served with no vouch, and 20 of 20 acknowledged writes were gone. Without the empty start, it waited. A refilled node that got its previous disk back passed in the same way.
- **Cause:** The new log overwrote the machine's mark, and counted from zero. Another log was taken for an older one only if the mark's count was higher.
- **Fix:** The mark notes, for each group, the last entry that the node's replica had logged, or its floor. A replica in doubt leaves that alone. Another log is lost in each group in which it ends earlier. It is lost in all if it lacks a marked group and is ahead in none, as a copy from before a split is. A mark from 0.3.0 has no groups, so its count is kept. A log with a lower count is lost if it has any group in which the node has not taken part since.
- **Second fix:** The count was at first dropped once any replica took part. So if a node's first start after 0.3.0 was on an empty disk, and only some groups refilled, the mark knew nothing of the others. That was found by reading, and shown in a unit test.
- **Not chosen:** Calling every other log lost would also refuse the right disk, when that is put back.
- **Cost:** Each write of the mark has 24 bytes more for each group. Its time was not measured. Until a reboot, a sound disk from another machine also counts as lost, until it has caught up, if it has such a group and a lower count than 0.3.0 left. Release 0.3.0 judged it so too.
- **Left:** A reboot still removes the mark.
- **Tests:** `wal.TestAMarkOutlastsAStartOnAnEmptyDisk`, `wal.TestAnEarlierReleasesMarkOutlastsAStartOnAnEmptyDisk`, `wal.TestAnEarlierReleasesMarkOutlastsTheRefillOfSomeGroups`, and `restart.TestNoSwapOfDisksLosesAnEntryWhileTheMarksLast`, which gives the model real logs and marks.
