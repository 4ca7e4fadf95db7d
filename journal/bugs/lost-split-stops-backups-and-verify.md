# Backups and checkpoints stopped after a recovery that lost a split

- **Found by:** A model tester.
- **How it showed:** `backup create`, `verify` and `checkpoint --previous` all said that the node had yet to hear of a split, for good.
- **Cause:** They took finer groups in the last backup or checkpoint to mean that the node lagged. A recovery from an older disk can make groups coarser.
- **Fix:** A backup looks for a new gap before it compares groups, and so starts a full one. A group with a gap that a checkpoint does not know is held against its lost heirs' chains, which are its own up to the gap.
- **Cost:** None.
- **Tests:** `sim.TestBackupsAndCheckpointsGoOnAfterALostSplit`.
