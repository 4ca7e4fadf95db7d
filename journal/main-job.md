# The speed of the main job

## Problem

The goal is 12,500 changes a second for each server core with every gate held: 75,000 on six cores, or 80 µs a
change over three replicas. The first whole system (`baseline`, 8058520) was right, but the first standard run at
50,000/s, on a busy machine a few commits earlier, dropped work, and staff waited 900 ms.

Two kinds of figure appear here. **Busy** ones come from a machine at a load average of 30 to 85, one run each; only
their profiles' proportions mean much. **Quiet** ones come from a 32-core machine that ran nothing else. Screening runs
on it were 18 to 25 s long and skipped the drill's final check of answers; the figures in `docs/performance.md` did not.

## 1. Whole values, cached in huge pages

A busy profile had 32% of the servers' time in building values from history: decompressing copies (9%) and
searching cached blocks (9%), mostly waiting for memory. Each change reads 1.9 values and its write reads one more.

| Option | Result |
| --- | --- |
| Cache blocks only (`baseline`) | 116 µs a change, busy |
| Also cache each key's newest value, whole; all caches in huge pages outside the heap | 106 µs, busy. Reading values fell from about 36% of the profile to under 10% |
| Keep values compressed in the cache, and send them so | Not built. It would hold 2.3 times as many keys, but the leader needs the whole value to patch it |

A plain ring was the first idea. Arithmetic killed it: every write would append 3.4 KB, and dead versions would
push out about a third of the live ones. Entries have slack and are overwritten in place.

The trap is that the leader caches a value before its version is committed, and an uncommitted version can be given
out again with other content. Entries therefore name their writer, and only the writer of the applied term is believed.

This gain needs memory: the default cache grew from 512 MiB to as much as 4 GiB, which holds the standard profile's
records, as PostgreSQL's 8 GB does. It says nothing about data that is larger than memory.

In the same commit, a patch stopped searching short fields for text in common with their old value. That search was 5% of
all time, and disk a change stayed near 140 bytes.

## 2. Beats

The profile was then flat, with a third of it in the kernel: wake-ups, small writes and syncs. A busy node now starts
proposals and probes only every 2 ms, on the agreed time. Quiet, 70,000/s, three runs each:

| | CPU µs a change | Staff median, ms | Staff worst p99, ms | Export rows/s |
| --- | --- | --- | --- | --- |
| No beats | 78.7, 78.3, 77.9 | 34, 13, 10 | 294, 335, 206 | 10,000 to 21,000 |
| 2 ms | 76.5, 75.1, 75.2 | 10, 9, 10 | 210, 156, 212 | 25,000 to 27,000 |

The guess was 15 µs or more saved. It was 3, because the budget gave whatever was freed to the export. CPU a change is a
poor measure while an unlimited export runs. Other beat lengths were not compared on a quiet machine.

## 3. The tail: who waits for whom

Throughput was now near the goal and the staff's p99 was eight times its gate. Three changes went in together, so their
shares are unknown: batches take turns at a gate; Pebble's table writes rest between bursts; and the background share
follows the round trips of the leaders' probes. (A timer's lateness, the first signal, misses the worst case: Go runs
timers while it is too busy to look at the network.) That commit, 0d07510, still gave 160 ms at 60,000/s.

The rest was scheduling. Quiet, one run each, three nodes sharing six cores:

| Rate | Kernel slice | Go processors | Groups | Staff worst p99, ms |
| --- | --- | --- | --- | --- |
| 60,000 | default | 3 | 12 | 160 |
| 60,000 | default | 2, one batch at a time | 12 | 111 |
| 60,000 | default | 5 | 12 | 239 (three undos) |
| 60,000 | 300 µs | 3 | 12 | 125 |
| 60,000 | 300 µs | 3 | 6 | 42 |
| 60,000 | 300 µs | 5 | 12 | 23 |
| 70,000 | 300 µs | 6 | 12 | 119 |
| 70,000 | 100 µs | 6 | 12 | 60 |
| 70,000 | 100 µs | 8 | 12 | 66 |
| 70,000 | 300 µs | 6 | 6 | 23 |
| 70,000 | 100 µs | 6 | 6 | 41 |
| 70,000 | 300 µs | 6, one batch at a time | 6 | 56 |

Neither spare processors nor short slices did much alone. Together, a person's request gets a thread at once and that
thread gets a core within a fraction of a millisecond. We chose 300 µs, cores plus four, and two groups a node.

Single runs vary by a factor of two or more, and we picked the best of twelve, so the 23s flatter it. The full
60 s runs that followed, at 60,000/s on 575d1b8, gave 106, 24 and 58 ms, and audit pages of 112, 71 and 141 ms. Pages then got
credit against the budget's debt.

Fewer groups have a price: a default cluster of three nodes can grow to only six leaders. The default of four a node is in
0d07510. One group for each shard, the starting design, was not measured here; the prototypes put its Raft cost at 44 µs against 23.

Lowering the rate did not buy the gates. At 50,000/s, on 19f0a77, the staff's p99 was 331, 160 and 50 ms. The first two runs lost
145 and 73 s of core time to the host, but the third did not. So what remains is short stalls, not a lack of CPU.

## What is left

- In two of those three runs, one stall of about 120 ms came a second into the second undo. The cause is not known.
- Undoing the bad job again costs twice the first undo or more, as its trace covers more history.
- Three replicas each put every head in an ordered tree (4% of the profile) and compact it (4%).
- Each value that is read is copied four times before the kernel copies it.
