# `backup create --full` wrote into another cluster's place

- **Found by:** A model tester, on release 0.1.0.
- **How it showed:** With the newest manifest unreadable, a rehearsal's backup took over production's place.
- **Cause:** The cluster was checked only against a manifest that could be read.
- **Fix:** A series' label names its cluster, so a listing is enough. With no label and no readable manifest, the backup is refused.
- **Cost:** None.
- **Test:** `TestAFullBackupKeepsOutOfAPlaceThatItCannotRead`.
