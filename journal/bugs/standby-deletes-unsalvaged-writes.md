# A fenced standby deleted acknowledged writes that only it held

- **Found by** a tester (a model), on release 0.5.0.
- **Showed:** Two of three serving disks were lost, and a recovery with a gap fenced the standby. Its nodes emptied themselves and exported none of the 500 writes that only they had.
- **Cause:** A fenced node opened its store at the last checkpoint and read the replicas' log. A mirror's later entries are on its tape.
- **Fix:** `replica.ApplyTape` gives the stopped store the whole tape first, also past the cut, and makes the heirs of a split that is only on the tape. If it cannot make an heir, the node keeps its data and says so. A checkpoint before the fence would have missed what lies past the cut.
- **Cost:** A fenced standby now more often holds committed writes, and so waits for an operator to empty it.
- **Tests:** `sim.TestAFencedStandbySalvagesWhatCameAfterItsCheckpoint`, `sim.TestAFencedMirrorSalvagesTheHeirsThatItHasYetToMake`.
