# Reads without the leader

## The problem

Only a leader answered, so each of its pauses reached its readers whole. With every node frozen for 2% of the time, reads' p99 was 27 to 37 ms, where a bare echo's was 20.
No design that needs the leader can beat the echo. One that needs any two of three loses only when two are frozen at once, about 0.1% of the time.

## Options

| Option | Verdict |
| --- | --- |
| A lease | It spares the probe, and not the leader: 21 ms by itself. It also rests on a clock. [Its figures](reads-off-the-beat.md) |
| A follower asks the leader for its commit index | It waits for the frozen node. Not built |
| The client asks both followers, and takes the newer version | The first prototype, at 18 to 24 ms. Both read the value from a cold cache, every client must know of members and old disks, and its replies lacked marks |
| A follower waits until it has applied the longest log of a majority | A frozen leader leaves an uncommitted end in every busy group, so it would wait for the leader after all. Not built |
| **One follower canvasses the others, and waits only for the entries that bear on its keys** | A second round trip, between followers. One value is read, and the client only sends a request |

`replication/canvass` has the argument, which is Raft's for an election. After it the read is the leader's own code, with its locks, marks and partitions.
`store.BearsOn` picks the entries: a change or a lock of the key, a setting, or a row that gives marks. Marks are those that a new leader would give.

**A wrong guess:** that each voter would have to search its log for the key. It only names its log's end, so an answer costs what a probe's does.

## When to hedge

| Rule | What happened |
| --- | --- |
| After twice the median, and 3 ms more at least | Chosen. 5 to 6% of reads were hedged, and 3% of those refused |
| After one and a half times | 15% were hedged, for no gain: 18, 15 and 14 ms against 13, 11 and 13 with wider windows |
| A median that moves by 1/32 at each read | At 20,000 reads a second it followed every burst, and once reached 43 ms. It now takes half a second to double |
| That slow median alone | 11% were hedged under those freezes, and `standard` lost rate: see below |
| **Twice as long while the leader answers other calls** | Chosen |

A caller hedges one read in five at most. A node gives hedges an eighth of its time, the disk's included, so cold data bounds them by itself. That bound was not measured on cold data.

**The client made each pause longer.** A burst of late replies marked the node as crowded, and its calls were then held for 10 to 50 ms. Saves' p99 passed 70 ms in four runs of six with hedges, and in one of nine with crowding switched off.
Crowding must now last 100 ms. One later run of three still had 98 ms.

## Figures

The conditions of `scripts/weather.py`, on a quiet machine of 32 cores with data in memory, for 15 to 20 s at 40,000 changes a second. Waits are the p99 of the worst 10 s, in ms.
Old and new are one build with [switches](reads-off-the-beat.patch), run in turn. "New" has hedges, early probes, probes of a bare majority, and the rule on crowding, but not the last rule in the table above.

| | Old | New | Aim |
| --- | --- | --- | --- |
| Frozen 2%: reads, with answers checked | 37; 31; 29 | **24**; 16; 15 | 20 |
| Saves | 67; 45; 45 | **98; 47; 44** | 15 over the echo |
| The echo, over the whole run | 19; 20; 20 | 15; 19; 19 | |
| One node running for 2 ms in 6: reads | 25; 26; 23 | 12; 15; 13 | 25 |
| Saves | 36; 39; 31 | **32; 34; 31** | 25 |
| `standard` at its peak, thousands a second | 111; 125; 117 | **110; 109; 114** | No loss |

The last rule came too late for that machine, and the probes of a bare majority were then dropped. The code as it stands had one run of each on a very busy machine:

- Frozen 2%: reads 15 ms and saves 49, with an echo of 22. 5% of the reads were hedged.
- One slow node: reads 22 and saves 46, with the drill itself 9 ms late.
- `standard` at its peak, with hedges switched on and off every 0.7 s: 0.7% of the reads were hedged. The phases with hedges carried 2.88 million changes, and those without 2.64, which is the undos' noise. **That it costs no rate is therefore not shown.**

## Why saves still miss

In one traced run, the time for which a save's leader was frozen had a p99 of 19 ms, and the whole save of 33. Of saves whose leader was never frozen, 2% took over 15 ms, half of those inside the commit.
A node of one core collects its heap every 2 s, for 40 to 80 ms with half of its core, and a commit needs the leader and one of two followers. That is our guess at the cause, and it was not tested.
Clocks' doubt and judging took nothing. [Leaving the beat](reads-off-the-beat.md) moved only the median.

## Not done

- **Jobs' reads from followers.** The canvass would serve, as a leader's answer is only its commit index. But a follower has no cached values and no kits, and to give it those costs every replica the leader's memory.
  [Moving leaders](even-leaders.md) relieves a slow node of the same work, and of its writes too.
- A call whose own node is frozen, over HTTP or stock gRPC, still waits for it. So do snapshots, and reads that take a turn.
