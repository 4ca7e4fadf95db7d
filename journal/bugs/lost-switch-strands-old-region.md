# If the new region was lost during a switch, the old one had every change and could never serve

- **Found by** a tester (a model), on release 0.5.0.
- **Showed:** Under load, a switch was committed and the new region died before the old had pulled from it. A takeover, a recovery and a switch were all refused.
- **Cause:** Each of the old region's logs ended at its own last stamp, so no cut lay within them all. Nothing noted that those ends were together a proved state.
- **Fix:** A mirror that has the end which the switch's plan names counts as having received everything up to the plan's stamp, as nothing lies between. The plan's stamp is raised to a cut, if none has passed since the last entry.
- **Cost:** The first writes after a switch may wait up to 100 ms for that stamp to pass.
- **Tests:** `sim.TestTheOldRegionTakesOverIfTheNewIsLostAmidASwitch`.
