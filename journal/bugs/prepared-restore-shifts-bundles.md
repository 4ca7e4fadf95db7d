# After a prepared restore, backups could not make the cluster's bundles again

- **Found by:** A model tester, moving a cluster whose groups had split, and then putting a bundle back.
- **How it showed:** A spare cluster that was restored from a backup made none of the bundles.
- **Cause:** A prepared store that ended inside one of the last backup's runs got the rest of it by other code, which did not seal segments at splits. Later segments then ended in other places.
- **Fix:** One function loads whole runs and the rests of runs.
- **Left:** A cluster that was restored in that way keeps its segments. A bundle that it loses comes back only by restoring the whole cluster.
- **Cost:** None.
- **Test:** `TestAPreparedRestoreSealsSegmentsWhereSplitsDid` in internal/tools/backup.
