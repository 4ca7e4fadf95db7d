# A start on an empty disk erases the machine's evidence against an older copy

Open.

- **Found by:** A model tester, on the fix of [level-old-copy-passes-for-power-cut](level-old-copy-passes-for-power-cut.md).
- **How it shows:** One of three nodes lags. The other two start once on empty disks, and are then given older copies, with no reboot. The group serves with no vouch, and 20 of 20 acknowledged writes are gone. Without the empty start, it waits. A refilled node that gets its previous disk back passes in the same way.
- **Cause:** The new log overwrites the machine's mark, and counts from zero. `hasLost` (internal/replication/wal) takes another log for an older one only if the mark's count is higher.
- **Fix to try:** Keep what the mark knew of earlier logs. Calling every other log lost would also refuse the right disk, when that is put back.
- **Test:** `TestAMarkOutlastsAStartOnAnEmptyDisk`, which is expected to fail.
