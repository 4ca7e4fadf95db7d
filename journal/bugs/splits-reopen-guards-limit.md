# Each split gave a run at its limit more room

- **Found by:** A tester (a model).
- **How it shows:** A run with a limit of 1,000 ended at 1,196 after three splits.
- **Cause:** A count goes to one heir. The other took a first step without hearing anybody.
- **Fix:** For two days after its first count, an heir hears the others before a first step under any older guard. A step now follows the group's share of the shards, so uneven splits add none.
- **Cost:** In those two days, a run's first change in each heir waits for a hearing.
- **Tests:** `sim.TestASplitGivesARunAtItsLimitNoMoreRoom`.
