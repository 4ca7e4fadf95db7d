# Overload, and who gives way

Past its capacity a node must refuse early, keep 80% of its peak, and make jobs wait before people. [main-job](main-job.md#6-resting) explains why batches rest, and
[the record of runs](runs-main-job.md#overload) has later figures. Three nodes shared six cores in all these runs.

## When to refuse

At first a node refused only once 512 turns waited for each core. Offered 200,000 changes a second it made 74,171; 90,095 and 98,011, which is 71, 86 and 93% of the
median peak, with a staff p99 of 59, 26 and 24 ms. Jobs queued for seconds, after their requests had been decoded.

| Change | Why |
| --- | --- |
| Refuse by the wait that a batch would have (6550d02) | The same count of turns is a different wait on each machine and load. A large request is judged before it is decoded |
| A lane each for a caller's reads and writes, with reads refused first | A read begins a job's work and a write ends it, so refusing a write wastes more |
| Never refuse an empty lane | In a crowd, those who had just been served would keep the places |
| Rests of up to eight times the work, from four (c960cb3) | At twice the peak the rests reached their limit, and people waited instead |
| Read an HTTP body to its end before refusing it (6f9b560) | A client that was still sending got a broken connection, and so an unknown outcome |

These were not measured one by one. With all but the last, 7df42b7 made 57,000; 92,000 and 102,000 a second on noisy hosts, against peaks of 69,000; 88,000 and 111,000.
The staff's p99 was 479, 134 and 32 ms.

## What counts as load

Background work's spare time first followed late probes and timers. That took a jittery network for load, so exports, copies and undos ran at their floors on idle cores.
Since fd12d26 it follows the wait for a core, which a thread measures by yielding.

That commit put the waits of background slices and of batches into one average, and the main job got worse. On a quiet host, at 75,000 a second, alternately and unchecked:

| | 1ac3db9 | a6812cc |
| --- | --- | --- |
| Staff saves, p99 in the worst 10 s, ms | 20.2; 21.3; 18.9 | 24.0; 22.6; 26.2 |
| Staff reads, the same | 13.1; 13.5; 11.9 | 15.8; 14.4; 16.3 |
| First audit page, p99, ms | 42; 40; 44 | 55; 46; 58 |
| Export, rows a second | 10,462; 11,763; 12,417 | 15,049; 13,147; 14,433 |
| All gates | 3 of 3 | 2 of 3 |

CPU for a change was the same. My guess was that the slices' many short waits dilute the average, so that batches rest least while an undo runs. I did not bisect or log the waits,
but tried the cure. These runs lasted 36 s, two at a time on separate cores and one disk.

| Batches rest by | Spare time falls, and rests begin, at | Saves, p99, ms | Reads, p99, ms | Backlog at the end |
| --- | --- | --- | --- | --- |
| Everyone's waits | 300, 400 µs | 26.5; 21.9; 26.7 | 15.0; 13.9; 16.4 | 3,427; 1,366; 38,404 |
| Everyone's waits | 180, 300 µs | 33.6\*; 28.7; 21.5 | 17.4\*; 14.9; 13.5 | 155,895\*; 6,912; 904 |
| **Their own** (acc5625) | 300, 400 µs | 31.7; 19.6; 21.5 | 12.3; 12.3; 12.7 | 19,391; 896; 43,869 |
| Their own | 200, 300 µs | 26.5\*; 25.9; 20.4 | 15.9\*; 12.2; 13.5 | 152,350\*; 4,877; 143,420 |

\* The virtual cores waited 55 s for the host, and under 2 s in the other runs.

The reads show the gain more clearly than the saves. It is the old trade again: jobs fall behind during an undo and catch up after it, so a run that ends just after an undo can miss the backlog's gate.
Lower thresholds cost throughput and bought nothing.

In six full runs of a41d4f8 the staff's gate held in five, but jobs fell behind in three of those. That cure was not run alternately with 1ac3db9, so how much of this is its price, and how much the hosts', is not known.

## An export through a node that is short of CPU

On five two-core machines at `54c22cb`, the check `recovers` failed: an idle cluster had returned 121 of 134 pages when its minute ended. The node that was asked lost 49% of its
CPU to its host. It gave 1.3 pages a second, and the other four 5.2 to 5.9. That node reads the groups that it holds, on at most half its cores, so two cures looked likely.

They were tried on one machine: five nodes of two cores, the fault workload's history, and pages of 5,000 rows. The slow node was stopped and resumed every 2 to 20 ms. The builds alternated.

| Thousands of rows a second | Sound node | Node stopped half the time |
| --- | --- | --- |
| As it is | 204; 203; 200 | 120; 112; 114 |
| A node with no traffic gives background work every core | 212; 196; 185 | 107; 114; 102 |
| That, and other replicas read the rows | 200; 170; 208 | 111; 98; 118 |

Neither helped, so neither is kept. On the drill's larger records the first gained 2 to 17% on a sound node, and nothing beside busy loops.
The imitation is imperfect: it cost the node under half its pace, where the real host cost three quarters. Why those machines export a seventh as fast as this one was not found.
