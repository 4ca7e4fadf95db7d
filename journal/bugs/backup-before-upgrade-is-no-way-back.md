# The last backup before an upgrade was no way back

- **Found by:** A model tester, before the release.
- **How it showed:** The new command backed up 0.1.0's nodes with exit 0, in a format that 0.1.0 could not restore.
- **Cause:** The command wrote its own format, whatever the cluster's.
- **Fix:** Such a cluster refuses the new request, and the command says to use the old program.
- **Cost:** None.
- **Test:** `TestAClusterOfTheFirstReleaseGetsNoBackupThatItCannotRestore`.
