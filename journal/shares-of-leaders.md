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

The planner's test plays nine nodes and 72 groups, with other costs than the gauge assumes. A node with 70% of the CPU leaves the cluster at 72% of what its cores could do. Six handovers take that to 97%.
With two groups for each node, only a node at about two thirds can be relieved at all.

**What the first run on nine machines showed.** Their hosts withheld up to 2.5 of 4 cores, from several at once. It was not checked, and has no control.

- **Two spans of 2 s are too little evidence.** A checkpoint or a compaction fills any node for that long, so speeds changed every 4 to 6 s, with three handovers each time. They now rest on about 8 s, and stand for 8 s.
- **A node that had handed over as much slower still counted as leading.** Its neighbour led 23 groups of 72, was rightly found to be quick, and was never relieved. Groups were also passed to such a node, which refused them. It now says that it stands aside, and counts as lost.

## A zone's return

The nodes that stayed are 80% busy, and must also send the log. Each group's reader went through the whole shared log, and looked at the clock only after 8 MiB. It sent messages of 1 MiB outside its turns, with up to 32 MiB in flight.
Readers now share one pass, in turns of 256 KiB, and send gently. The returning node lets callers go first while it applies.
