# Going back to a fenced standby's history left a cluster that nothing could start

- **Found by** a tester (a model), on release 0.5.0.
- **Showed:** The operator emptied the serving nodes, as the runbook says. A recovery then found every disk empty, and a takeover found no copy, though three fenced mirrors had every shard.
- **Cause:** A recovery leaves the standby out, and a takeover left fenced disks out.
- **Fix:** If no other node of the standby has a copy, a takeover goes on from the fenced ones, at their cut. Like any recovery from fenced disks it gives the later epochs up, names them as a gap, and voids every token. It is refused while a node in reach has data of those epochs. The recovery's refusal names the takeover.
- **Cost:** Writes past the standby's cut are only in its salvage files.
- **Tests:** `sim.TestAnOperatorCanGoBackToAFencedStandby`.
