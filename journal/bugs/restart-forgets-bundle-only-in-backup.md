# A restart forgot that a bundle was only in the backup

- **Found by:** A tester (a model), on real nodes.
- **How it showed:** The archive lost a bundle, and `verify` read it from the backup. The nodes restarted before it was put back. The status let the backup go, and that history was lost with it.
- **Cause:** [The note of such bundles](verify-hides-short-archive.md) was only in memory.
- **Fix:** It is also in the node's folder, as `missed-bundles`, before the read returns.
- **Cost:** One sync for each such bundle. The file holds 1,024, and a restart leaves any more to the scrub. Each node counts a missed bundle whole, so the status can overstate the bytes.
- **Test:** `sim.TestWhatVerifyHadToReadFromTheBackupIsPutBack`.
