# A rebuild needed twice the disk

- **Found by** a model tester, on release 0.1.0.
- **Showed as** a node with one bad byte in its rows, on a disk that was 71% used, never becoming whole.
- **Cause:** the damaged store was kept until every group had its copy, and the copies had no room.
- **Fix:** each group's old history goes once that group is whole. If the disk lacks room, it goes as soon as most of the group's replicas are whole on other nodes (`node/rebuild.go`).
- **Cost:** on such a disk the old history is no longer a last resort while the copy is made.
- **Test:** `TestDamagedHistoryMakesWayOnlyIfItMustAndOthersHaveIt`.
