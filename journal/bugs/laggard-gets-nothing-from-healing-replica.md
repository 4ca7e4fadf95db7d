# A replica that lagged got nothing from one that healed

- **Found by:** A model, reading the code. The simulation then showed it, with the one that lags whole or healing, and 2 to 102 entries behind.
- **How it showed:** One replica lags, as when it is cut off from the leader. A second gets a new disk, and a copy that ends after the first's log. The leader then dies, before the second has healed or the first has caught up.
  The two that were left served nothing until it returned, though between them they had every change.
- **Cause:** The healing replica's log begins at its copy. It could send no sequel either, as it lacked the rows of the hash chain and the index for that. Nor could it fetch those, as the other had no rows as far as its copy.
- **Fix:** It derives those rows from its own segments, from the laggard's hash on. It sends them only if that leads to its own hash, so another history still gets no sequel. Nothing new is sent, and only the source needs the fix.
- **Cost:** The source reads the laggard's gap twice more, and holds its rows in memory.
- **What must still wait:** If a segment was sealed within that gap, and the healing replica had yet to fetch it, the dead leader alone has those changes.
- **Tests:** `sim.TestAReplicaThatLagsCatchesUpFromOneThatHeals`, `store.TestAHealingReplicaGivesASequelFromBeforeItsCopy`.
