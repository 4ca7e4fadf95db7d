# A sudden delay of a second deposes the leaders

Open.

- **Found by:** The simulation of [slow clusters](../slow-clusters.md).
- **How it showed:** When every message became 1 s late at once, service stopped for 13 to 20 s.
- **Cause:** The delay is taken for silence before it has been measured, so connections and leaders are dropped.
- **Fix to try:** Keep them while all peers turn late together.
- **Tests:** `sim.TestASuddenDelayDeposesNoLeader`, which is expected to fail.
