# A full history volume stopped the nodes, if the log had its own

- **Found by:** A model tester, with `data/store` on a small file system.
- **How it showed:** No write was refused as nearly full. The nodes exited together with `no space left on device`, and reads stopped too.
- **Cause:** Only the log's volume was measured.
- **Fix:** Both volumes are measured, and each has its reserve. The status and the alerts show the one with less room. The log that is kept for peers still goes by its own volume.
- **Cost:** One more `statfs` for each measurement.
- **Test:** `TestEitherFullVolumeRefusesWritesAndServesReads`.
