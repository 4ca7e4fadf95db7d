# Reads of transactions' keys stalled for longer than the bound on locks

- **Found by:** The independent check of the promises, on real processes, with one fault at a time and far more busy threads than cores.
- **How it showed:** After a node was killed, stopped, cut off or rebooted, reads of keys that transactions were writing stalled for 2.9 to 4.5 s. The bound is 2 s.
  It showed in four runs, two of them starved on purpose. In the worst, other keys stalled for 1.0 s. No answer was wrong.
- **Cause:** A node's own stalls lengthen the round trips that it measures, and with them the patience that it asks for its locks. That [was honoured after its death](locks-outlast-slow-coordinator.md).
- **Fix, cost and test:** Those of that page.

Three node processes shared three cores with 20 busy loops and other clusters. One led 16 callers' transactions, and was then killed or stopped, eight times in each cell.

| Seconds until all their keys could be read | 0.3.0 | Fixed |
| --- | --- | --- |
| Only starved | 0.9 to 1.5 | 0.6 to 1.2 |
| It had just stalled three times, for 350 ms each | 4.9 to 7.4 | 0.4 to 1.4 |
