# The first full runs of the redesign

Commit `0bf8273` ran `long` and aged `large` at full size, as the release did for [the starting point](starting-point.md). Every run is here.

**Old and new were not alternated on the same machines.** Each run had a new set, over an hour after the release's, and like machines differ in speed by up to a factor of two.
So the tenfold gain in `long` is real, and the smaller differences may be the machines'.

| Profile | Measure | The release | `0bf8273` | Answers |
| --- | --- | --- | --- | --- |
| [`long`](#long) | The undo, s. The gate is 28 | 325 (308 to 449) | 30.0 (29.6 to 46.9) | Checked, and none was wrong |
| [`large`](#large) | Changes a second, at 12,000, 20,000 and 30,000 offered | 11,536; 10,850; 9,477 | 7,770; 7,140; 9,500 | **Unchecked** |
| | Bytes a change. The gate is 300 | 172 to 173 | About 308; 334; 281 | |

No run held every gate. No node died.

## Method

The commands, sizes and memory limit are [the starting point's](starting-point.md#method), on its setting of three machines: each replica on two cores of its own 3-core machine, and the load on a 6-core one.
The six sets ran at once. The least round trip was 2 ms, where the release's was 3, through a tunnel that runs on the machines' cores. The drill was that of `0bf8273`.

Each node also had `--pprof`, and its metrics were read every 10 s. In the `large` run at 30,000, one node was profiled for 15 s of the mix, and all three for 8 s of the read-back.
Each node of `large` gave one or two heap profiles.

Waits of staff are the p99 of the worst 10 s, in ms, and the gate is 25. The gate for audits is 100. CPU is all three servers', in µs for each change.

## `long`

30,000 changes a second were offered.

| Build | Seed | Undo, s | Of it the plan, s | Writing the history, s | Changes a second | Dropped | Saves | Reads | Audits | Export, rows a second | Bytes a change | CPU |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| The release | 1 | 308 | 156 | 840 | 29,512 | 28,500 | 175 | 43.5 | 325 | 17,430 | 78.6 | 144 |
| The release | 2 | 325 | 162 | 911 | 30,183 | 0 | 251 | 46.6 | 335 | 17,546 | 78.5 | 141 |
| The release | 3 | 449 | 225 | 1,239 | 21,432 | 3,855,500 | 338 | 70.9 | 446 | 11,806 | 78.4 | 210 |
| `0bf8273` | 1 | **46.9** | 32.0 | 923 | 27,194 | 116,000 | 251 | 53.1 | 124 | 37,533 | 78.5 | 162 |
| `0bf8273` | 2 | **30.0** | 21.7 | 851 | 29,516 | 0 | 269 | 45.7 | 117 | 40,616 | 78.5 | 154 |
| `0bf8273` | 3 | **29.6** | 23.4 | 890 | 29,900 | 0 | 271 | 49.0 | 94.6 | 40,416 | 78.4 | 144 |

The median undo is 10.8 times quicker, and all three still miss its gate, two of them by about 5%. The plan is now 68 to 79% of it.
Staff wait as long as they did, ten times the gate for a save. The measured time was 60 s here and the undo's length for the release, so the columns after the history's cover different spans.
Each server waited 14 to 82 s for its host in 23 minutes.

## `large`

**These figures are unchecked.** All three runs finished their ten minutes, but were stopped in the read-back, which would not have ended in the time allowed, so the drill judged no answer and printed no report.
The undo's time and the saves come from its running story. The rest comes from the nodes' metrics, and is close to what the drill would give but not the same. Reads, audits and dropped work are not known.

Saves here are the median of the story's p99s, one for each 15 s, for both builds. That is kinder than the gate's worst 10 s.

| Build | Offered | Changes a second | Saves | Undo, s | Bytes a change | CPU | The load, s | The ageing, s | Groups handed over |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| The release | 12,000 | 11,536 | 130 | 42.1 | 172 | 365 | 113 | 366 | |
| The release | 20,000 | 10,850 | 288 | 60.3 | 173 | 403 | 103 | 346 | |
| The release | 30,000 | 9,477 | 416 | 88.0 | 173 | 464 | 122 | 415 | |
| `0bf8273` | 12,000 | 7,770 | 294 | 54.4 | 308 | 568 | 122 | 600 | 131 |
| `0bf8273` | 20,000 | 7,140 | 355 | 138 | 334 | 592 | 115 | 524 | 213 |
| `0bf8273` | 30,000 | 9,500 | 392 | 54.6 | 281 | 479 | 118 | 399 | 32 |

**The redesign has not made `large` quicker.** One run matched the release and two did a third less. In each of those two, one server waited about 320 s for its host by the end of the mix, most of it before the mix began.
The release's servers waited 49 to 325 s.

**Bytes are at the gate, and over it in two runs.** They are as of the last sample, 5 to 8 minutes into the read-back. When work stopped they were 309, 345 and 299. Without the live state they are 173 to 175, as in the release.
The live state was 2.3 to 5.7 GiB a replica after the ageing, and rises and falls as it is swept, so the verdict depends on when it is read. About 1.2 GiB of it was built during the load, which the gate does not count.

**Memory held, narrowly.** Before the undo, no node's peak resident size passed 1,075 MiB of the 1,331. In the undo and after it, one node of each set reached 1,271 to 1,285, and stayed near 1,200 for minutes.
On one of those, the trace's table was 106 MB of a live heap of 499. The release came nearly as close: sampled every 15 s, its nodes' anonymous memory reached 1,201 MiB, and these 1,229.

### What was seen

None of these is a proven cause.

- **Leaders moved to and fro with no fault.** Nodes logged "handing over to a node that is much quicker" 376 times, from the ageing on. The set with the fewest did the most. `long` had none, and the release has no such rule.
  Only a leader keeps its live state up with each change, so a move may cost reads. But the slow hosts could explain both the moves and the rates.
- **Cores were idle while work was dropped.** The nodes used 1.4 to 1.5 of their two cores. In one dump of stacks, 172 goroutines waited in `Budget.Bulk` while a slot's holder slept in `pace.run`.
  The time that it rests for includes a turn's waits for the disk. The release rests in the same way.
- **The disks were read 3.4 to 3.9 times for each change**, over all three replicas, with the staff's reads, the audits, the export and the undo.
- **CPU for a change did not stay level.** From the first fifth of the mix to the last it went from 439 to 823, from 724 to 667, and from 398 to 540. The undo comes between them, and the export's share grows as the rate falls.
- **Reading all of history back was two to three times slower.** At 30,000, the first 23% took about 390 s, against 130 to 185 for the release's first quarter. The nodes had no other traffic and used under one core,
  and the exports waited in `Job.Step`. `445938d` has since let slices run without rests on such a node, which these runs do not test.

## Next

[storage-large.md](storage-large.md#with-the-live-state) has what came of the first three.

1. Run `large` to its verdict, in turn with the release on one set of machines. Allow 45 minutes for a run until the read-back is known to be quick again.
2. Run it with the handing over turned off, to tell that from the live state and the hosts.
3. Bound the live state's garbage so that the gate on bytes holds at any moment.
4. Shorten `long`'s plan. Two seconds less would bring two of these runs inside the undo's gate.
