# The pace of splits

## Problem

Splits followed each other as fast as nodes could make them, which showed in two ways.

- When three machines became six, staff's p99 was [4.6 times as long](runs-main-job.md#failures). The target is 1.5.
- The check of the promises saw late writes [marked after 14 and 15 s](bugs/limits-missed-on-a-starved-machine.md), just after two rounds. The limit is 10.

**The second is fixed. The first is still missed, by far.**

## Late marks

A mark needs a reading of all groups and then a step in all groups. A split breaks off either, and each round also moves every rollback's driver to an heir, which begins again.
In the simulation, 4 groups became 32 with 30 ms links and syncs, while 20 finished rollbacks each got a late write. The figure is each run's latest mark.

| Option | Runs | Seconds | Kept |
| --- | --- | --- | --- |
| As it was | 4 | 12.8 to 14.9 | |
| Following is not started anew at each split | 6 | 8.5 to 16.0 | No. This was my first guess at the cause |
| A rest of 4 s and 20 round trips between rounds, while records change | 100 | At most 8.7 | Yes |
| Both, and no rest after a failed reading or a step that met a split | 105 | At most 7.8, and the next seven as before | No: [the patch](split-pace-outlast.patch) |

One very slow round can still hold marks up for longer than the limit. `TestLateWritesAreMarkedDuringARoundOfSplits` has four rounds at 20 ms.

## Waiting saves

On a busy cluster, growth now splits one group in eight at a time, and then rests for 10 s. Splits that `--least-groups` asks for do not take that rest, as somebody is waiting for them.
The control group's leader judges the load by its own replicas, so with none it does not pace.

I doubled three nodes of four Go processors each, on one otherwise idle machine of 32 cores with one disk. The drill ran `standard` with 600,000 records, 60,000 bad changes and 30,000 changes a second,
so unlike the earlier run it kept undoing. The two builds alternated, three times. No run had a violation.

| | Back to back | Paced |
| --- | --- | --- |
| Staff's p99 in the median 10 s before, ms | 13.1; 11.5; 11.5 | 11.9; 11.6; 15.1 |
| In the worst 10 s with a split | 3,202; 3,681; 2,814 | 2,260; 1,928; 3,047 |
| Splits within the measured time | 6 | 3 |
| From the first split to the last, s | 12; 16; 14 | 66; 68; 70 |
| Changes a second | 27,523; 27,969; 28,690 | 30,219; 29,870; 28,951 |
| The drill's CPU for a change, µs | 71; 67; 65 | 59; 56; 58 |
| Time that the host withheld, s | 6.9; 1.0; 0.5 | 0.8; 1.4; 0.7 |

I had expected pacing to be enough, since a stop of 200 ms in one group of six touches a third of a percent of 10 s. It only turns one long stall into separate ones of 1 to 3.5 s. Where a split's time goes:

| Step | ms | Grows with |
| --- | --- | --- |
| Dividing the rows that rollbacks wrote since the heirs were prepared | 0 to 560 | Undos under way |
| The parent's checkpoint, and the wait for another's | 5 to 95 | |
| Passing over all heads, copying open segments, and the heirs' ingest | 100 to 350 | The group's keys |
| Opening the heirs | 10 to 90 | |
| The heirs' leaders read their marks back, while reads look theirs up. On a loaded machine, with 17 rollbacks | 650 to 2,200 | Every key that any rollback has touched |

The last step follows every change of leader, and again when an heir is handed to its preferred node. One read waited 368 ms in it. I take it for most of the stall, which grew with the number of rollbacks.

Two changes came after those runs, and **neither has been timed in a whole run**:

- A trace's packs stay packs in the heirs. They were taken apart, while callers waited. In the test, 500 keys took 500 rows, and now take at most 20.
- A look-up reads each index's checkpoint and list of packs once for the term, and one view serves all indexes. Batches look up one at a time, apart from people's reads.

With 11 rollbacks of up to 60,000 keys in six groups, reading marks back took 0.36 s of CPU for a group, on a busy machine. Setting the marks was a fifth of that and scanning spans the rest, so batching them would gain little.
The watcher and the traces' parts each scan the same spans again, at nearly the same cost.

Reads that are queued for look-ups when a term ends each read every index's checkpoint, which was 70% of the look-ups' time in one raced drill on three cores. [Sending them to the next leader](split-pace-former-leader.patch) was not kept:
that test took 135, 234 and 261 s with it, and 91, 157 and 210 s without.

Every replica has since come to [keep the marks](kept-marks.md), which ends the last step. [The others remain](bugs/saves-wait-for-a-split.md).
