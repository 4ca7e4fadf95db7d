# A driver that is lost while the groups close repeats the search

- **Found by:** `sim.TestAFaultCostsASearchOnlyWhatItLost`, in one run of 40, when a split replaced the driver in the search's last tenth of a second.
- **How it shows:** The answers are right, but the next driver follows every chain again: 102 turns, where one that is lost a moment sooner takes about 20. So the trace takes up to twice its calm time.
- **Cause:** A group frees its search as it closes. The driver's own group has a new leader too. If it had not saved, that one needs to hear what the others found, and only a new search tells it.
- **Why it is open:** The groups would have to hold their searches until the driver has heard that all have closed, which takes one more request or keeps the memory from the next pass.
- **Test:** `trace.TestADriverThatIsLostAmidTheCloseRepeatsNoChain`. The simulation now judges the search that came to its close.
