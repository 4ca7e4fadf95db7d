# Cold data on many groups: the roofline, and work by node

**The problem.** On nine machines of four cores, with 72 groups and data far larger than memory, a change took 308 µs, sent 8.2 KB, wrote 6.8 KB and made 1.8 reads of a disk. They held 70,000 a second.
They must sustain 120,000, sending 4 KB and writing 3.5. The goal is 150,000, with 3 KB and 2.

Three changes were made: this page's, [kits without copies](kits-without-copies.md) and [packed reads](packed-reads.md). **No figure on these pages is from separate machines, and no target is shown to be met.**

## The roofline

It is arithmetic from earlier pages' figures. A change in the mix reads 1.8 values, of 3.4 KB whole and 1.6 as stored.

| | The least for a change | What nine machines have | Changes a second |
| --- | --- | --- | --- |
| CPU | About 65 µs: 22 for 500 beats a second on nine nodes, 10 for the disk, 8 for requests, 6 each for replies and applying, 5 for building values, 4 for judging, 4 for kits and the export | 27 cores, as other work took one of each four | 400,000 |
| Disk | 1.7 reads of 3.9 KB in all, and 1.9 KB written: 23 µs at [10 for a request and 1 for a KB](cold-data.md#the-roofline) | Nine disks, if they are as quick as that one | 390,000 |
| Network | 3.9 KB: 2.9 in values, 0.7 to followers, 0.3 in the export and results | Not measured. 120,000 take 52 MB a second from each | |

So CPU binds: 120,000 need 225 µs, and 150,000 need 180. To send 4 KB is at the floor, and 3 needs a better codec or fewer values. To write 2 KB, no kit could hold a copy, since the log and history take 1.55.

## Groups and nodes, in memory

CPU for a change, in µs, under `large`'s mix with 200,000 records and 60,000 offered. Each figure is 10 s, beside other clusters on other cores. Answers were not checked.

| | `7aaba1c5` | Against six groups | With this page's change | Must |
| --- | --- | --- | --- | --- |
| Three nodes of two cores, 6 groups | 63.0; 65.5 | | 68.0 | |
| 72 groups | 110.5; 91.9, carrying only 46,000 and 55,000 | 1.4 to 1.7 | 82.6, carrying all: 1.2 | 1.15 |
| 24 nodes on twelve cores, 48 groups | 199 | 3.1 | 178: 2.6 | 1.5 |

The last row is unkind, as 24 nodes' beats are shared by the changes of three.

## The design

A node's parts of one call that have at most 40 keys start together, 80 keys at a time (`route.Together`). They share a goroutine, a turn, and a `store.Wave`, which asks the disk for all their kits at once.
People's reads share the wave, and need no turn.

- **Nothing else is shared.** Each part has its own confirmation, write lock, entry and result.
- **A job's reads wait for their majorities before the turn,** for 50 ms at most. One that is still unconfirmed, or has a locked key, goes on by itself as before.
- **A turn ends after a millisecond,** between two parts, so large records hold a core no longer than they did.
- **Groups with no kits, or with heads that are not cached,** follow history beside each other. In turn, they would have made a new leader several times slower.
- **A wave is half the reads that may be in flight,** up to 24, where it was 12. That was not measured.

## What it gains by itself

Nine nodes with 72 groups and 500,000 records, with `--store-memory 1` and `--cache 96MiB`, on a machine that ran nothing else. A scratch build switched each change on and off every 2 s of one run, for five phases each.

| | Changes a second | µs a change, and the phases' range | Turns | Requests to the system for reads | Entries |
| --- | --- | --- | --- | --- | --- |
| 18 cores, 45,000 offered: off | 44,500 | 248 (236 to 269) | 0.24 | 0.60 | 0.136 |
| On | 45,600 | 225 (190 to 248) | 0.05 | 0.28 | 0.132 |
| Nine cores, flat out: off | 37,200 | 226 (210 to 246) | 0.14 | 0.71 | 0.148 |
| On, with packed reads | 43,900 | 182 (163 to 192) | 0.05 | 0.25 | 0.121 |
| And with parts that [linger](lingering-parts.md) on nine nodes too | 43,900 | 184 (169 to 195) | 0.05 | 0.25 | 0.109 |

**Lingering lost.** We had expected it to halve the entries, but the staff's saves take the parts along, and busy nodes' beats are long already. On 18 cores it gave 225 µs against 233, within the noise, and it costs a batch 10 ms.
To try it between machines, lower `lingerNodes`.

## All three together

Three runs each, in turn, with every answer checked and none wrong. The new build has other work too.

```sh
scripts/count_change.py ./recant --cores 0,1:2,3:4,5:6,7:8,9:10,11:12,13:14,15:16,17 --drill-cores 18-31 --groups 72 --cold --warm 5 --seconds 12 \
  -- --records 350000 --age 1 --rate 45000 --bad-changes 5000 --job-sessions 48
```

| For a change | `7aaba1c5` | New |
| --- | --- | --- |
| CPU, µs, on cores that were 40% idle | 248; 255; 221 | 229; 231; 229 |
| Bytes on the network, callers' included | 8,271; 8,645; 8,132 | 6,329; 6,405; 6,399 |
| Bytes written. The runs are too short for most sweeps | 4,162; 4,274; 3,853 | 3,312; 3,458; 3,485 |
| Bytes read | 4,455; 4,647; 4,284 | 4,742; 4,887; 4,848 |
| Bytes stored, which in so short a run are mostly garbage | 288; 237; 809 | 542; 535; 249 |
| The staff's p99, ms | 54; 35; 125 | 42; 40; 42 |
| `standard`'s CPU, µs, with 300,000 records and 110,000 offered for 10 s | 47.3; 46.9; 46.7 | 49.4; 47.9; 46.4 |

**That comparison of `standard` was spoilt.** Two cold clusters were meant to run beside each build, on the same disk, and only those beside the new one started. It then carried 97,000 to 102,000 at a p99 of 72 to 271 ms,
against 111,000 at 15 to 19. It must be run again alone.
On a very busy machine, side by side on six cores, it took 102, 114 and 91 µs with the three changes switched off, and 98, 113 and 87 with them on.

## Other shapes

`recant-bench mixes -cold -groups 72 -records 50000 -duration 3s`, which checks its answers. The two variants ran side by side on six cores of that busy machine, once each. None of these was tuned to.

| µs a change | Records of 150 bytes | Of 20 KB | Keys of 500 bytes, in no order | Batches of 6 | Ten reads for a write |
| --- | --- | --- | --- | --- | --- |
| The three changes off | 85 | 218 | 104 | 561 | 271 |
| On | 60 | 165 | 78 | 518 | 255 |

Batches of 6 are the worst by far: on 72 groups nearly every key has an entry of its own.

## Where the time goes now

µs a change in the profiles of those nine nodes, at 49,000 a second. They come to 165, of the 202 that the system counted.

| Links, Raft and the log | Asking the disk | Finding and building values | Go's scheduler and turns | Callers' sockets and decoding | Audits and the export | Applying | Judging | Kits and the scrub | The rest |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 29 | 25 | 23 | 16 | 14 | 12 | 12 | 13 | 10 | 11 |

A person's lone read of the disk costs about 39 µs there, and one in a wave 13.

## Next

[A later page](cold-on-nine-machines.md) has the runs on nine machines.

1. Run nine machines, and `standard` and `scripts/drill_cold.sh` alone. Check the gate on stored bytes in a long run.
2. **The idle core.** Twice, nodes dropped work here with cores idle. They were making 63,000 and 72,000 reads a second of one disk, which is near its limit. Measure each machine's reads and their waits: 12 reads in flight for a core, at 2.4 ms each, would explain the figures.
   Parts with one or two reads used to pass that bound, and now wait with the rest.
3. **Entries.** With 72 groups a change makes 74 allocations, against 26. The largest share is Raft's, for 0.15 entries, and then the probes, which name every group in every beat.
4. Reads as of a moment still start a part at a time.
5. Following changes costs 7 µs, partly to unpack blocks that were just applied. A job's packed read still builds and caches the value, which a key that it only builds on does not need: about 2.5 µs.
6. The scrub took under 1% in these runs, so its 12% on a node that drops work was not looked into.
