# A replay named one of several wrong records

- **Found by:** a tester (a model), before any release of this design.
- **Showed:** A claim would have moved money between two records, and `why` named one.
- **Cause:** A set kept its first reason only.
- **Fix:** `why` lists every key that the set's steps upset, up to 16 KiB.
- **Cost:** None.
- **Test:** `replay.TestTheReportNamesEveryRecordThatWorkWouldHaveChanged`.
