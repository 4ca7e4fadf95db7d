# A removal takes a standby below its least size

- **Found by** a tester (a model).
- **Showed:** A dead node of three was removed. The two others had every change, and could never take over.
- **Cause:** The check for too few nodes left out the standby.
- **Fix:** A drain or a removal is refused if too few would be left, while enough of the standby is up to take over.
- **Cost:** To give a standby up, its nodes must be stopped before they are removed.
- **Test:** `TestAStandbysNodeIsRemovedOnlyWithASuccessorOrWithAll`, in internal/verify/sim.
