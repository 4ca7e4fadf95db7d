# Small savings on `standard`, and three designs that lost

## The problem

`standard` on six cores cost 43 to 56 µs a change, by the host's speed, and the goal of 150,000 a second leaves 40. [Earlier work](cost-of-a-change.md) had left a flat profile.

**No large saving was found.** The steps below add up, by the profiles, to about a twentieth of a change's cost, and remove one cliff. The staff's gate gained more, from [early refusals](early-refusals.md).

## Each step by itself

These are from profiles of whole runs, on six reserved cores of an Intel Xeon. The drill's own cores were shared, so it sent only 58,000 to 76,000 changes a second, and the totals were 57 to 73 µs.
Staff and undos have nearly twice their usual share there. Each figure is one pair of profiles, and parts that no step touched differ by up to a tenth.

| Step | The part that it changes | µs a change, before | After |
| --- | --- | --- | --- |
| **A trace reads no rows for events below its watermark** | Tracing, in a run of five undos | 8.4 | 4.1 |
| Fields are decoded by position, and varints by the word | Applying, less its hashing; the index of reads | 6.8; 1.8 | 6.1; 1.6 |
| Sorts begin with the highest digit | Sorting a checkpoint's rows | 1.08 | 0.64 |
| An entry is fetched from memory before it is parsed | Applying, less its hashing | 6.1 | 5.5, of which half is noise |
| People's reads borrow cached values too | Reading values; sending | 3.3; 3.8 | 2.4; 3.6 |
| Large replies are written without telling Go's scheduler | Sending; the scheduler | 3.8; 2.7 | 3.6; 2.5 |
| A fragment's plain form, and a stream's input, reuse their memory | Committing; receiving | 1.12; 1.85 | 1.08; 1.75, within the noise. They had made 800 of a change's 8,700 bytes of garbage |
| A thread's waits take three system calls, not nine | Seating threads | 0.27 | Not measured |

The first row is the cliff. A window that finished rollbacks share can begin below the watermark of one. Each revert in that part was judged again by the version that it restored, which was no longer in its key's slot: 230,000 look-ups, and 12 s of CPU.
It was seen only at a fifth undo, so a run of three gains nothing.

## Idle cores, and fewer beats

With jobs behind, 8% of the cores was unused. A job's batch is answered by its slowest node, so work that one node does alone holds up all three.
A checkpoint takes a tenth of a node for 3 s in every 8, and nodes drew their limits at random so as to differ.

One program with switches, on a 32-core AMD EPYC machine that ran nothing else. 155,000 were offered for 40 s, in one unchecked run a row. The host withheld at most 0.2 s, but its speed varied, as the drill's CPU shows.
The last two columns allow for that.

| | Changes a second | Saves' median; p99, ms | Servers; drill, µs | Their ratio | Cores used |
| --- | --- | --- | --- | --- | --- |
| The steps above | 134,176 | 6.7; 29.8 | 41.1; 24.9 | 1.65 | 5.52 |
| **And checkpoints together** (`replica/schedule.go`) | 125,972 | 6.3; 16.9 | 44.6; 27.1 | 1.64 | 5.61 |
| And undos, exports and indexing wait for lulls | 118,485 | 6.5; 17.8 | 47.8; 29.4 | 1.63 | 5.66 |
| And entries go in every second beat | 135,664 | 7.6; 18.5 | 41.0; 25.5 | 1.61 | 5.56 |
| And probes too | 134,269 | 7.9; 21.1 | 41.9; 26.6 | 1.57 | 5.62 |
| The fourth row, built with a profile | 140,661 | 7.8; 22.3 | 39.2; 24.3 | The drill gains too | 5.52 |

- **Checkpoints together** gain at most 2% by this, which one pair cannot prove. They were kept as the reason grows with the nodes: among 24, some node is always taking one. They are about a tenth more frequent.
- **More work in lulls** ([patch](more-in-lulls.patch), for `3291f7e0`) gained 1% at most, and its run missed the undo's gate. Not kept.
- **Entries in every second beat** ([patch](paired-beats.patch), for `3291f7e0`) saved 1%, and jobs' longer waits left as much idle. Whole 4 ms beats gain about 3%, for 4 ms of the staff's gate. Neither was kept.
- **A profile-guided build** gains about 4%, and in a pair of profiles judging fell by a tenth. But Go then compiles every package a second time, for 400 s of CPU. Not kept.
- **Pebble's blocks of rows** take a head in 140 ns and 9 bytes, against 200 to 250 ns and 13 in columns. But a table's footer has no checksum, so every release takes an older format's number for damage. Not kept.

## The checked runs

`56bc5105`, which also has the round's other work, on the same kind of machine. Every answer was checked, and none was wrong. No older build took turns with it, so these runs do not show a gain.
Each run but the first loaded its records while the one before was being checked on other cores.

| Offered, in order | Gates | Changes a second | Saves' p99, ms | Undos, s | Servers; drill, µs | Withheld from the servers; all, s |
| --- | --- | --- | --- | --- | --- | --- |
| 110,000 | **59,000 changes dropped** | 108,440 | 15.5 | 5.7; 5.3; 6.9 | 48.7; 24.3 | 0.1; 0.6 |
| 110,000 | Held | 109,055 | 18.3 | 6.2; 4.6; 6.5 | 48.8; 26.3 | 0.1; 0.2 |
| 130,000, two fields | Held | 128,426 | 15.5 | 5.6; 3.7; 5.8 | 41.9; 17.8 | 0.1; 0.2 |
| 110,000 | Held | 108,219 | 19.8 | 6.6; 5.3; 6.6 | 50.0; 27.4 | 0.5; 2.6 |

**The savings do not show here.** The servers took 1.8 to 2.0 times the drill's CPU, where `b9e661a` took 1.8 to 1.9 at that rate. Features added since `3291f7e0` may have used them up. That, and the dropped work, were not traced.

## Wrong guesses

- That half the syncs would be worth 6 to 12%, as [4 ms beats had seemed to be](fixed-cost.md). Early refusals were built to pay for that.
- That a late undo's dip is its reading of history. That takes 0.45 µs for each change since the bad job, a third of tracing. The rest is spans, for it and for each earlier rollback that follows its reverts.
- That batches of 10 hide some waste. With 16 jobs over half of the cores are idle, so nodes do not beat, and each call has its own probes and syncs.

## The distance to the roofline

By the profiles' shares, scaled to the real mix and to 41 µs:

| Part | µs a change | [Roofline](cost-of-a-change.md#the-roofline) |
| --- | --- | --- |
| Requests, reads and replies | 10.5 | 1.9 |
| Checking, judging and packing | 8.5 | 0.9 |
| Applying, three times | 6 | 1.8 |
| Checkpoints, compaction and the index of reads | 3.5 | 0.4 |
| Log, links and schedulers | 6.5 | [About 3](fixed-cost.md#the-distance-to-the-roofline) |
| Undos, and building reverted values again | 4 | Not worked out |
| The export and audits | 2 | Not worked out |

So the parts that have a roofline are about four times from it. Between undos six cores carry 150,000 to 165,000 a second, and in one second of a third undo, 20,000 to 50,000.
A person's visit, of ten reads and a save, costs about 100 µs, or four of a job's changes. Twice the peak doubles those visits, and by arithmetic that alone takes about a sixth of the rate.
