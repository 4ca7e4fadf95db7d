# The backup's place hid what the archive had lost

- **Found by** a tester (a model), by reading. A test then showed it.
- **Showed:** After the copying, the archive lost bundles. Reads and `verify` took them from the backup's place, so all passed, and the status let the backup go until the scrub's next pass.
- **Cause:** A reader tries every location, and nobody learned which one had answered.
- **Fix:** A node notes each bundle that it had to read from the backup's place, counts it as uncopied, and puts it back in the archive.
- **Cost:** None while the archive is whole.
- **Later:** The note was in memory, so [a restart forgot it](restart-forgets-bundle-only-in-backup.md).
- **Test:** `sim.TestWhatVerifyHadToReadFromTheBackupIsPutBack`.
