# The storms' operator could excuse a wait that had no cause

- **Found by:** A model that reviewed the test.
- **How it showed:** By reading. No seed is known to have passed because of it.
- **Cause:** It counted any disk at which a fault had ever been aimed as lost, and any earlier power loss as a reboot. It also vouched when its second call for the status failed.
- **Fix:** It judges the one status that asked for it. A fault counts only if it was made, and only until the node's log is seen to have got over it. A flipped bit counts only in the log. One lost disk beside two level rebooted ones is excused because [the rule now says so](level-old-copy-passes-for-power-cut.md).
- **Cost:** The simulation reads a node's log each time that it takes the node down, in no simulated time. It judges by node, so a loss counts until all that node's groups have caught up.
- **Test:** Every storm, as in `sim.TestSeeds`.
