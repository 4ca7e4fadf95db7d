# While nodes loaded a backup, the status spoke of a reboot and a vouch

- **Found by** a tester (a model), by reading. A test then showed it.
- **Showed:** Two of three restored nodes had started. The status said that they had rebooted, and advised a vouch.
- **Cause:** A replica that waits for its group's first election looks like one that waits after a power cut.
- **Fix:** In a restored cluster, a group that has had no election says whose first start it waits for.
- **Cost:** None.
- **Test:** `sim.TestTheStatusSaysThatARestoreWaitsForAFirstStart`.
