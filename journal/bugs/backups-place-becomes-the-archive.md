# A backup's place could be set as the archive of the cluster that was restored from it

- **Found by** a model tester, before any release.
- **Showed:** After a direct restore, `recant cluster set --archive` took a link to the backup's folder, and the API took `PLACE/.`. The status at once stopped saying that the cluster depends on the backup. With the backup deleted, as the manual then allows, the old history was gone.
- **Cause:** Only the two names were compared. The copying found each bundle already in the archive, and so copied none.
- **Fix:** The node that writes the archive's marker also looks for it in the backup's place, and refuses the archive if it is there. That marker stays behind, and no backup reads it. Resolving the paths would have missed a second mount.
- **Inside the place:** `s3://bucket/harbor/archive` was still accepted beside a backup in `s3://bucket/harbor`, and would have been deleted with it. Now the cleaned names are compared as folders, and again with their links followed.
- **Later:** A folder inside [a second mount](archive-in-second-mount-goes-with-backup.md) of the place was still accepted.
- **Test:** `TestTheBackupsPlaceIsNoArchiveUnderAnyName` and `TestNoArchiveLiesInsideTheBackupsPlace`, in internal/store/archive.
