# A backup of a cluster in format 3 said that it was in format 2

- **Found by:** A model, by reading, and then shown on real processes.
- **How it showed:** Release 0.2.0 called such a backup intact, though its nodes refuse some of the rows in it.
- **Cause:** The manifest's format was a constant.
- **Fix:** Each leader gives its group's format with its pin. The cluster signs the newest, and the manifest has that. Before the finalize it is still 2, so there is a way back.
- **Not chosen:** To refuse callers that do not know the format would stop every scheduled backup by 0.2.0's program at the finalize. This build restores those whole.
- **Left:** That program still marks its own as format 2, and undercounts their changes in partitions.
- **Tests:** `TestTheLastReleaseReadsOnlyBackupsFromBeforeTheFinalize`, in internal/verify/compat/upgrade.
