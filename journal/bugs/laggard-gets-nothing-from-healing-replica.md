# A replica that lags gets nothing from one that heals

Open.

- **Found by:** A model, reading the code. The simulation then showed it, with the one that lags whole or healing, and 2 to 102 entries behind.
- **How it shows:** It takes a fault on each of three replicas. One lags, as when it is cut off from the leader. A second gets a new disk, and a copy that ends after the first's log. The leader then dies, before the second has healed or the first has caught up.
  The two that are left serve nothing until it returns. Nothing is lost if it does. If it does not, `cluster recover` refuses, and says to leave out the healing node or to restore a backup.
- **Cause:** The healing replica's log begins at its copy. It cannot send the rest of the other's history either, as it lacks the index rows for that, and perhaps the segments. A short copy would take away history that only the other has, so it is refused.
  Nor can it finish healing, as the other has no rows as far as its copy.
- **Why it is not fixed:** The healing replica could build the missing rows from its own segments. If a segment was sealed in between, no running node has it, and a history would need a hole in its middle, which the store cannot describe.
- **Test:** `TestAReplicaThatLagsCatchesUpFromOneThatHeals`, in internal/verify/sim.
