# An archive inside a second mount of the backup's place was accepted

- **Found by** a tester (a model).
- **Showed:** The archive was set to a folder inside another mount of the backup's place. The copying ended, the place was emptied, and the archive went with it.
- **Cause:** The new marker was sought only at the top of the place. Below that, names were compared, which sees through no mount.
- **Fix:** The marker is sought in the whole folder, when the archive is set and again by each leader before a bundle counts. That replaces the following of links.
- **Cost:** One listing of the place's files when the archive is set, and one for each node that copies.
- **Test:** `archive.TestNoArchiveLiesInsideASecondMountOfTheBackupsPlace`.
