# A new standby that is killed at once refuses every takeover

- **Found by** a tester (a model).
- **Showed:** All nodes were killed just as the standby first said "could take over". It then had "fewer nodes than a shard has replicas".
- **Cause:** A node saves its layout up to half a second late, and mirrors followed the layout in memory. A split had the same window.
- **Fix:** Mirrors follow only a layout that is on disk.
- **Cost:** A node of the standby saves each layout at once.
- **Test:** `TestAStandbyIsNotReadyBeforeItHasSavedItsLayout`, in internal/verify/sim.
