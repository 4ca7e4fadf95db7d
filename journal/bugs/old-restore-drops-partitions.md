# Release 0.2.0 restored a newer cluster's backup without its partitions

- **Found by:** A model tester, leaving 0.2.0 on the machine that takes backups.
- **How it showed:** Both commands succeeded. Half of the partitioned records had their values from before a split, and `verify` said "Intact".
- **Cause:** 0.2.0 ignores the checkpoint's format and partitions, and labels its manifest as format 2.
- **Fix:** In format 4, each group's rows begin with a mark of the format. 0.2.0 stores that unread, so its scheduled backups go on, but neither it nor 0.3.0 restores them. For clusters that were restored already, `verify` with the backup's checkpoint fails if a partition is missing.
- **Left:** 0.2.0 still restores a backup that it took of a cluster in format 3, since 0.3.0 must be able to read those.
- **Cost:** Two bytes for each group, and a piece for a group with no rows.
- **Test:** `TestEachGroupsRowsBeginWithWhatEarlierReleasesRefuse` and `TestAClusterThatWasRestoredWithoutItsPartitionsIsNotIntact` in internal/tools/backup.
