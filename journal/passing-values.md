# Reads that were repeats, and values that pass

**The problem.** `large` carried 25,000 to 29,000 changes a second on six cores and one disk, where it must carry 36,000. Nobody knew which of the two bound it.

## The roofline

In [a small copy](new-leaders.md#what-it-really-read), the disk made 65,000 to 70,000 reads a second whenever work was dropped, if it had no other work, and about one core of six was idle. So **the disk binds,** with the cores a fifth behind it.

| For each change | Reads | The disk's limit, a second | µs | Six cores' limit |
| --- | --- | --- | --- | --- |
| Before | 1.85 | 37,000 | 142 | 42,000 |
| Now | 1.49 | 46,000 | 125 to 132 | 46,000 |
| The least with these kits: 0.77 for jobs' kits, 0.25 for the staff's, 0.3 for named copies and 0.1 for the export | 1.42 | 48,000 | | |

Jobs had rewritten about half of those records, whose kits are then neighbours. At full size fewer are, and sweeps write more.

## At full size

3.7 million records were aged four times, once, and each run began from that cluster with empty caches. A node had two cores and 1,331 MiB, on a machine that ran nothing else. The builds took turns, three times each, with 36,000 offered.
These are seconds 10 to 40. The drill skipped its load, so **answers were not checked,** and no run lasted two minutes.

| | `5b7ec57c` | With this page, [new leaders](new-leaders.md) and [room for reads](room-for-reads.md) |
| --- | --- | --- |
| Changes a second, with what the cold start had left | 37,000; 34,900; 33,200 | 37,500; 37,400; 37,200 |
| Dropped in seconds 15 to 35 | 0; 39,000; 35,500 | None |
| Reads for a change | 1.89; 1.94; 1.94 | 1.72; 1.73; 1.70 |
| µs | 140; 144; 152 | 136; 137; 135 |
| Saves' p99 in the worst 10 s, ms | 20; 21; 23 | 20; 22; 20 |
| First pages' p99, ms | 89; 100; 101 | 77; 93; 88 |
| **The export,** rows a second over the whole run, where the gate asks about 3,200 | 2,700; 2,500; 2,500 | 3,000; 2,600; 2,700 |

So 36,000 is now carried, with the disk at 85 to 90% of its 70,000 reads and the cores at 85%. The export's gate is not shown: the whole run includes the cold start and a killed node.

## What each change gained

The counts are by caller, from one run of each build.

| Change | Reads for a change |
| --- | --- |
| A copy that is cached is not read again for a kit | 0.05 to none |
| Kits and copies share one cache. Copies had a quarter of the room for half of the bytes, and were gone before the write or the kit that needed them | With the next row, following's repeats fell from 0.08 to 0.02, and values' reads from 1.51 to 1.31. Those two runs also differ in which keys jobs took |
| Seven in eight of a job's cold values stay out of the cache of values | Alone, 1.47 to 1.44. See below |
| An export keeps what it has read to itself. It rests between waves, and its first copies had left the cache by the last | 0.04 to none |
| A wave gives up its place in the disk's queue before its bytes are taken in | Not measured alone |

## Values that pass

A job's value was cached packed at its read, and whole at its write. Both are copies into cold memory, and each pushes out a value that people use.
Now the write builds it from the kit, which is still cached. [Never to cache](cold-on-nine-machines.md#what-failed) had been turned down, as jobs whose records all fit would read the disk for ever. One in eight cures that, and needs no clock.

**It gains little.** Switched every 2 s of one run at 30,000 a second, twelve phases each gave 152 µs a change against 150, in ranges of 124 to 181 and 133 to 161. In profiles, reading and judging fell from 32 µs to 29.
It is kept for those, and for the few reads.

## What failed

Fetching a ring's next 2 KB into the processor's cache after each put gave 151 µs in that same run, and was left out.
