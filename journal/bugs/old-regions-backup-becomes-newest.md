# A region that was taken over could add the newest backup

- **Found by** a tester (a model).
- **Showed:** The first region came back out of the second's reach, and its scheduled backup ran. A restore picked that one, and lacked a write that the true region had backed up.
- **Cause:** Any difference in the gaps began a new series. That was also so where the cluster lacked a gap that the place had.
- **Fix:** Gaps are only ever added, so such a cluster has been left behind, and its backup is refused, with `--full` too. One may still get in by overlapping the other's, or by 0.5.0. So a check or restore of the newest backup looks for one that supersedes it, and then asks for `--backup`.
- **Cost:** Two manifests are read for each series, when a series begins and when the newest backup is picked. A cluster that goes back to a history that was given up needs a new place.
- **Left:** Until the true region has made a backup, the place cannot know of the takeover.
- **Test:** `sim.TestARegionThatWasLeftBehindAddsNoBackup`.
