# On slow links a rebooted cluster never served

- **Found by:** A model tester.
- **How it showed:** With messages of 0.6 s, three sound nodes elected no leader after a reboot, and the status called their disks empty or old.
- **Cause:** Rebooted voters first ask each other for their layouts, on a connection of its own. Its handshake had a fixed second.
- **Fix:** That handshake gets the same patience as any other dial, which follows the link's round trip.
- **Cost:** None.
- **Tests:** `sim.TestAClusterOnSlowLinksServesAfterAReboot`.
