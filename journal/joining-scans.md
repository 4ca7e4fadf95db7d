# Joining scans and lookups

## The problem

A million declared scans or lookups should cost an undo at most twice what none do. The driver's join passed over all the scans for each batch of periods, on one core. Every group judged every lookup, and 8,193 in one ended a search.

## The choices

- **A lookup is a range of places,** each a field's value and then a key. So groups send each tainted key's places and their times, and one join serves both. A range's first key need not be at its first place, so each node of the tree knows its least key.
- **A placing lists its key's versions once.** A period for each version and place would be quadratic for a busy key.
- **Scans lie in stretches and blocks,** so cores share the work, and a few periods look at only a few blocks. Middling batches wait up to 250 ms for more.
- **A window with many scans gives way to a search.** We had guessed that the join was the limit. On processes it never ran: in a short history the driver chose windows, whose price had no scans in it.
  Counting scans beforehand would have made every choice read the index.

## Results

`BenchmarkScansOnProcesses`, with 900,000 targets and 300,000 scans, on 6 nodes, 24 groups and 16 cores of a busy machine. Each column is one run, in seconds.

| | With the new join, which windows never use | With the choice too |
| --- | --- | --- |
| None | 1.3 | 2.0 |
| Scans | 6.2 | 2.8, of which the search took 1.0 |
| Lookups | 12.3 | 4.1, of which the search took 1.7 |

That is 1.4 and 2.1 times the same run's undo with none, and 2.1 and 3.1 times the quicker run's. The rest is mostly a first window with a few thousand scans, for which each group indexes all its tainted keys.

With 3 million targets and a million scans, in one run each on a quieter machine, none took 3.6 s, scans 6.4 and **lookups 20.4**. Their searches took 2.6 and 9.8.
So scans meet the aim, and lookups miss it. The likely cause, not profiled, is that each tainted key's values are read one at a time, in a window and then again in the search.
A long history (`-later`) has not been timed, nor the cores' gain by itself.

On one history with 16,000 scans and lookups and 3,200 transactions, the list was 0.4.0's: during a rolling upgrade, after the finalize, and with a node killed.
