# Two clusters' first backups could share a place

- **Found by:** The developers of release 0.1.0, who left it as a limit.
- **How it showed:** Both exited 0, and a restore took whichever was newer.
- **Cause:** Each looked at the empty place only as it began.
- **Fix:** Before its first manifest a cluster writes a claim, and then lists the claims.
- **Cost:** Two more requests in a first backup.
- **Test:** `TestOfTwoClustersFirstBackupsAtOnceOnlyOneIsKept`.
