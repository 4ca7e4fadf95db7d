# Who leads on uneven machines

## The problems

1. On [72 machines](where-time-goes.md) leaders changed about once a second with no fault.
2. A job's batch waits for its slowest node. On nine machines one whose host withheld a core set the pace, and the others idled a core each.
3. A zone's return had a second in which saves took 160 to 360 ms.

**The questions for separate machines.** Processes on one machine share its cores and its disk, and a returning node's traffic fills no link.
Do shares by speed use the cores that idle on nine machines, healthy and with a zone cut off? Do they settle? What makes a return slow there, and why do leaders change with no fault?

## Changes of leader with no fault

| Kind | Change |
| --- | --- |
| A process stands still for about 300 ms | [Its followers now wait](bugs/short-stall-deposes-leader.md), as its kernel still answers |
| A leader's log is behind its followers' for 300 ms | It waits 2 s. Nobody waits for that disk meanwhile |
| A node is much slower, hands over, looks quick as a follower, and asks back after 20 s | Each relapse doubles the time, up to 160 s |

**The stalls were the node's own.** In the old run's samples, a node had its peers down as overdue in 12 of the 91 taken around a loss, and in 13 of the 9,193 others. Its bare pings were neither lost nor late.

**Why it stalled is not proved.** Most losses came in the 2 s in which the process's memory grew or shrank by 10 to 170 MB, as it does around a collection. On such machines a huge page that the guest has freed for a few seconds
takes 4 to 7 ms to touch again, against 0.1 ms, so 100 MB take about 250 ms. Three nodes on one machine, with caches of 4 GiB, had no stall over 53 ms, and no marking took over 37 ms in the last 22 collections.
A node now logs that it stood still, and each follower why it gave up a leader.

## Shares by speed

| Signal | Verdict |
| --- | --- |
| Idle or withheld cores, from Linux | Misses disks and quotas, and upkeep takes any spare time. Not built |
| Round trips and syncs | They already depose a node that is much slower. One with three quarters of the CPU shows nothing there |
| The part of the time in which batches wait, alone | It would chase a hot group round the cluster. Not built |
| **That, against the work that the node leads** | A speed. The planner of [relief](even-leaders.md) divides each node's load by it |

The planner's test plays nine nodes and 72 groups, with other costs than the gauge assumes. A node with 70% of the CPU leaves the cluster at 72% of what its cores could do. Under ten handovers take that to about 97%.
With two groups for each node, only a node at about two thirds can be relieved at all.

**What the first run on nine machines showed.** Their hosts withheld up to 2.5 of 4 cores, from several at once. It was not checked, and has no control.

- **Two spans of 2 s are too little evidence.** A checkpoint or a compaction fills any node for that long, so speeds changed every 4 to 6 s, with three handovers each time. They now rest on about 8 s, and stand for 8 s.
- **A node that had handed over as much slower still counted as leading.** Its neighbour led 23 groups of 72, was rightly found to be quick, and was never relieved. Groups were also passed to such a node, which refused them. It now says that it stands aside, and counts as lost.
- **A quick node may turn slow.** In a later run one led 20 of its 24 groups when its host took half its cores, and the averages needed 25 s to move six. Speeds are now capped at 140%, and a node that is swamped for two spans is judged at once. Only the planner's test has played that.

**Its gain rests on one run.** No run on separate machines had a control. On one machine, `weather.py weak --groups 72 --rate 0` with one thief gave 79,000 and 74,900 with shares and 70,400 without,
but the weak node hardly held the others up, and at most one group moved. So that is noise.
With two thieves, as the script now has, one checked run carried 68,400 a second, between two without shares at 62,100 and 61,700. The weak node then led four groups in place of eight. These builds lacked the last change above.

## A zone's return

The nodes that stayed are 80% busy, and must also send the log. Each group's reader went through the whole shared log, and looked at the clock only after 8 MiB. It sent messages of 1 MiB outside its turns, with up to 32 MiB in flight.
Readers now share one pass, in turns of 256 KiB, and send gently. The returning node lets callers go first while it applies.

**The guess that this made the bad second was mostly wrong.** With one undo at the start and none later, the old code has no bad second either. These are `weather.py zone-kill` at 40,000 a second on a busy machine, with every answer checked.

| Saves' p99 in the worst second, ms | Before | After |
| --- | --- | --- |
| One undo (`-- --profile large`): in the outage; after the return | 29; 19 | 23; 25 |
| Repeated undos: in the outage | 73; 65 | 76; 133; 99 |
| Repeated undos: after the return | 131; 121 | 104; 89; 175 |
| Repeated undos: dropped | 0; 4,000 | 21,000; 7,000; 0 |

So no gain shows here, where a node has six groups. The runs were not alternated, and two were profiled. The bad seconds come with the undos, whether or not a zone is returning.
In one of 175 ms, an echo inside each node took 5 to 10 ms at the p95, against 2 to 4. Its longest waits were spent in the collector, in followers' applying and in following marks. A node of one core runs two threads,
so Linux gives each of those 4 ms at a time. A read then takes 40 ms at the p99, and ten of them overrun the time before a save. That is not fixed.

`weather.py grow --rate 15000` had 130 ms in its worst second and 49 in its worst 10 s, in one run before these changes. Nothing was changed for it.

## On nine machines

They were those of [the last run](where-time-goes.md#nine-machines-with-cold-data-and-a-zone-cut-off), with the same options, and a zone was cut off for 60 s. **No run was checked, and each was run once.** Together they took about 25 core-hours.
Hosts withheld up to 2.5 of a server's 4 cores and 5 of a client's 8, and a bare round trip's p99 was seldom under 10 ms, and often 40. So no run could find a peak, or try the gates at 70% of it.

| Build; offered a second | Carried before the cut; in it | Dropped | Saves' p99 in the worst second of each 4 to 6 s, ms |
| --- | --- | --- | --- |
| The first form; 110,000 | 15,000 to 74,000; 24,000 to 52,000 | Most | Not recorded |
| With nodes that stand aside; 40,000 | 40,000; 40,000 | 32,000 | 640 to 1,100 before the cut, as the clients had 3 cores of 8 |
| `bf38e6d6`; 130,000 | 37,000 to 97,000; 16,000 to 46,000 | Most | 500 to 1,700 before the cut, and up to 22,500 in it |
| `bf38e6d6`; 45,000 | 45,000; 45,000 | 6,500, at the return | 48 to 121 before the cut, and 294 as it began. Then 137 to 388, until a host took over half of one machine. Up to 787 at the return, with two such machines |

The waits of 22 s were on the quick node that turned slow. People's reads queued there for memory, beside the jobs' batches.
In all four runs, no follower gave up a leader outside the cuts and the clusters' starts, but for one whose process stood still on a machine with 3 of its 4 cores withheld.
