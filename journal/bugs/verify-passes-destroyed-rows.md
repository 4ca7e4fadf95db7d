# Verify passed destroyed files of rows

- **Found by:** A model tester, before release.
- **How it showed:** With every node's Pebble tables zeroed or deleted, `verify` said Intact, and after a restart no record could be read.
- **Cause:** It read rows through Pebble's cache and open files. The scrub also took a deleted table for one that a compaction had replaced.
- **Fix:** Each node reads its manifest and every table from the disk, by name, once in a verification. That only reports, since rebuilding every replica at once would end the last chance of a backup. For the scrub, a table that is in use and missing is damage.
- **Cost:** `verify` reads all the rows.
- **Test:** `TestVerifyReadsTheFilesOfRowsFromTheDisk`.
