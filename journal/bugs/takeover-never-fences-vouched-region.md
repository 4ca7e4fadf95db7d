# A takeover never fenced a region whose vouch the standby had missed

- **Found by** a tester (a model), on release 0.5.0.
- **Showed:** The old region came back in reach, and both regions acknowledged the creation of one key. Nothing was salvaged.
- **Cause:** The vouch and the takeover each began an epoch from the same one, and nodes whose epochs had parted only logged that.
- **Fix:** `recovery.Overrules`: of two epochs that have parted, one that has had a takeover since fences one that has not. Salvage and orders go by the last epoch that the two share. The two can have the same number, so a cursor now carries its recovery's stamp, and going back to such disks skips a number. See [the design](../what-a-takeover-loses.md).
- **Cost:** A cursor from the overruled epoch is refused. If both sides have taken over, or neither, an operator must still choose.
- **Tests:** `sim.TestATakeoverFencesARegionWhoseRecoveriesItHasMissed`.
