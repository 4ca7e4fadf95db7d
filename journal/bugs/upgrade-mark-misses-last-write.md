# After an upgrade, the boot mark's first slots missed the last writes

- **Found by:** A model tester, on the fix of [empty-start-erases-boot-mark](empty-start-erases-boot-mark.md). Release 0.3.0 has that wider bug.
- **How it showed:** On 0.3.0, one of three nodes lagged, and the other two were killed just after a write. Each started alone on the new release, then on an empty disk, and then on a copy from before the write. The group served the old value with no vouch. Without the first of those starts, it waited.
- **Cause:** A start logs each group's state with no entries. The mark made the group's slot from the state's committed entry, which lags the log's end. The copy was level with that slot, and a group that has a slot is no longer judged by the count that 0.3.0 left. A slot was too low in the same way after a second upgrade, or if a doubt ended with no new entry.
- **Fix:** The mark follows the open log's last entry in each group, from the replay on, and writes no slot that is lower. A replica in doubt still leaves its slot alone.
- **Cost:** One more map in memory. Its time was not measured. No format changes.
- **A second case:** If all of a group's entries had left the log, the slot got the last index with the committed entry's term, which lags. A copy that was one entry short, in the later term, then compared as ahead of the slot, and was not lost. A test of the log alone showed it. Entries leave the log only once the store has them, so the mark now takes that term from the store. The replica's own term would not do, as it can be above its last entry's, and would condemn the right disk. A reboot never had this hole: its doubt ends with a floor at or above the log's true end, and the slot takes that.
- **Tests:** `TestTheFirstStartAfterAnEarlierReleaseMarksTheLogsEnd`, `TestTheMarkTakesTheTermOfAReleasedEntryFromTheStore` and `TestAFloorThatCameDownInDoubtIsNotMarked`, in internal/replication/wal.
