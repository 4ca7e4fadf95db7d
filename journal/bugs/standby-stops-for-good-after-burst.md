# The standby stops for good after one large batch

- **Found by** a tester (a model).
- **Showed:** After a stall of 3 s, 6 MB for one shard stopped the cut for good.
- **Cause:** As [after an outage](standby-stops-for-good-after-outage.md), but the line overflowed by its bytes.
- **Fix:** The same.
- **Cost:** None.
- **Test:** `TestTheStandbyAlwaysCatchesUpAndKeepsACut` in internal/standby, whose model finds the old rule when it is planted.
