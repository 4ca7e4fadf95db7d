# A new driver marked late writes one rollback at a time

- **Found by:** `TestLateWritesAreMarkedDuringARoundOfSplits`, which failed 5 runs of 150.
- **How it showed:** Amid splits, a write that was built on an undone value got its mark after up to 13 s. The limit is 10. With 100 rollbacks that had just ended, it took 24 to 28 s.
- **Cause:** A rollback's stored place lies before its end for up to 30 s. A new driver cannot use the shared readings from there, so the rollback catches up by itself.
  A node let one do so at a time, to spare its cores, though a small one spends that time on round trips: about half a second at 20 ms. The next round of splits then broke off the whole queue.
- **Fix:** Sixteen rollbacks share a turn, if each has under 100,000 changes and is under a minute behind. Others still go alone.
  The latest mark in 150 runs came after 6.9 s, and with 100 rollbacks after 6.0 s. Several hundred that have just ended under one node can still take longer than the limit.
- **Cost:** Up to 16 such steps at once on a node, within the same budgets of memory and processor. It was not measured.
- **Test:** `TestLateWritesAreMarkedSoonByNewDrivers`, which failed 6 runs of 6 without the fix.
