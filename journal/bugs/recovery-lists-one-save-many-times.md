# A settled save was open again in another rollback for each old node

- **Found by** a tester (a model), on release 0.5.0.
- **Showed:** After a takeover, a save that had been resolved in `rb-recovery-1` was open in `rb-recovery-1-2` and `-3`.
- **Cause:** Each fenced disk shows a slightly different gap, which overlaps the known ones, and each was traced from scratch.
- **Fix:** A later trace leaves out the reads and scans that an earlier gap of its epoch has, and the reads past the first gap, which the first trace looks up. To cut the known part out of each new gap would have changed what feeds are told to drop, and left the reads past the gap to be listed twice.
- **Cost:** None. A save with two causes, such as a lost read and a scan in a later gap, is listed for each.
- **Tests:** `sim.TestWhatTheOldRegionTakesAfterATakeoverIsNamedOnce`.
