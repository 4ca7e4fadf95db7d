# With hundreds of rollbacks at once, marks come late

- **Found by:** A model, with 186 rollbacks and plans at once on busy nodes of two cores. Some marks were missing four minutes after the load.
- **How it shows:** Three nodes shared four cores with a flat-out load, 93 rollbacks and 93 plans with `mark`. A write on each one's bad value came as the load ended. With 200 targets each, all had their marks 6 s later. With 8,000 each it took 34 s, and nothing stood still: the marks came steadily.
- **Cause:** Only complete and cancelled rollbacks share one reading of new changes. Each that is planning, running or waiting with `mark` reads them by itself, the others' reverts included, and a mark comes when its trace has passed the write. Those under way read 51 million changes, in a history of under 4 million. So the delay grows with the square of their number.
- **Why it is open:** The watcher's windows have no targets or decisions, which a pass under way needs, and it does not know plans' keys. The four minutes were not reproduced, so there may be a further cause.
- **Test:** `sim.TestMorePlansThatMarkAddLittleTraffic` shows the cause: the nodes' traffic for the same writes grows with the number of plans. The delay itself shows only in real time.
