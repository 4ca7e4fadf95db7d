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
[The next section](#lookups-once) has the profile.
A long history (`-later`) has not been timed, nor the cores' gain by itself.

On one history with 16,000 scans and lookups and 3,200 transactions, the list was 0.4.0's: during a rolling upgrade, after the finalize, and with a node killed.

## Lookups, once

A profile bore that guess out. The window that met the first lookups read every tainted key's history, and then the search did. Its sample foresaw few more, as they all came at the end.

- **The groups count the scans ahead,** once a window that is not the last has met one. A trace with none still reads no index for that.
- **A search places a key from its own events,** and reads only the values. A key that was tainted, clean and tainted again is read from history as before.

900,000 targets and 300,000 lookups, on 3 nodes and 12 groups, on 16 cores of a very busy machine. Each row is one run, with the same run's undo with no lookups in brackets.

| | Seconds | Core-seconds |
| --- | --- | --- |
| Before | 13.4 (2.5) | 80 (15) |
| Values read by version, with no seek by key | 10.9 (2.9) | 70 (14) |
| And both changes | 4.7 (2.4) | 27 (16) |

By the driver's log, the count saved a window of 5.0 s for one of 0.4, and the events took the search from 4.9 s to 3.6. A first form counted only if the window had few scans, and so never did here.

Old and new by turns, with 6 nodes and 24 groups on 16 idle cores, lookups took 3.6, 3.3 and 3.6 s, and now 2.0, 1.9 and 2.0. Against the same run's undo with none, that was 3.3, 3.8 and 3.3 times, and is now 1.9, 1.7 and **2.3**.
Three million targets with a million lookups have not been timed again.
