# Slow clusters

## Problem

Every timeout was fixed, and suited a sound network and disk. With all messages 400 ms late, or syncs of a second, a cluster whose nodes were all up
[served nothing](bugs/slow-nodes-serve-nothing.md) or [elected nobody](bugs/slow-syncs-elect-nobody.md). Yet a sound one must still replace a silent leader in about 300 ms.

## Timeouts

| Option | Result |
| --- | --- |
| Longer fixed timeouts | With elections, pings and dials ten times as long, nine of nine simulated writes succeeded at a delay of 1 s. But every hung leader and paused node would then cost ten times as much |
| Double each timeout when it runs out | Not built. Each of about fifteen timeouts would have to fail first, and a failed ping leaves writes with an unknown outcome |
| Add a multiple of what is measured | Chosen. Heartbeats already carried round trips and syncs, so nothing new is sent. `peer/pace.go` is the one source |

- **A link's pace is the longest of its last eight round trips.** The quartiles that compare leaders need sixteen samples. We reasoned that after a stall the last eight held-up heartbeats are at most 0.8 s old, so that it could not pass for a slow link. [It could](bugs/stall-slows-the-next-failover.md), and long trips are now forgotten at the first quick one.
- **A sync counts while it is under way,** as an idle disk that has turned slow shows it first in the very vote that is waited for.
- **A link that cannot be dialled in a second has no measure.** So one patient dial runs beside the ordinary ones. To lengthen those would delay the end of every partition.
- **Nothing waits for a pace of over 5 s.** That is a cut link or a hung disk.

## Elections

Raft's timer cannot be changed while it runs, and two that end together [split the vote](bugs/vote-splits-beside-stalled-node.md). Replicas already took turns for the first half second, so they now always do, and only a leader's Raft ticks.
A group goes by its quickest majority, so one slow node lengthens no wait unless it is needed.

## What the first build missed

Its simulated tests passed, and real processes under load then showed three things at a delay of 1 s.

| Seen | Cause | Change |
| --- | --- | --- |
| Requests waited for up to a round trip before they began | A node had one question about the sign-in policy under way at a time, and each answer was 2 s old | Over slow links it asks each keeper every 300 ms. In the simulation the wait is now 0.3 s |
| A node handed its groups to "much quicker" ones | Their figures were a second older than its own | It must be slower for a round trip |
| In the simulation of that, each group had two elections | Its preferred node asked for it back, which stops writes for three rounds | No handover for balance while a round takes over half a second. With the row above, the first read's wait fell from 17 s to 13 |

## Measured

Three node processes on three cores of a busy shared machine, with up to five such clusters at once, each under `recant drill --rate 1000 --records 100000`. A proxy delayed the peers' port for 60 s, and a patched build
slept in each `fdatasync`, of which a commit has two. The 200 ms row had 10,000 records and used `strace`. One run each, and no wrong answer.

| Changes a second, of 1,000 offered | Before | After |
| --- | --- | --- |
| Messages 400 ms late, while that lasted | 0 | 965 |
| Messages 1 s late, the same | 0 | 526, with none in the first 20 s |
| Syncs of 200 ms | 732 | 958 |
| Syncs of 1 s | It could not issue the drill's tokens | 837, with a median save of 3.9 s |

With 10,000 records the second row gave 266, and the last drill failed twice, as one visit used up its two minutes. At 4 s a save, it had probably kept losing the race for one of the 100 hot keys.

In the simulation of a sound cluster, the longest save after a kill is 5 ms, and after a power loss 256 to 310 ms, both before and after.

**A lost zone needed no change.** Six nodes in three zones shared those cores at 6,000 changes a second, half their peak. A separate client made 100 saves a second.

| Its longest save, in two runs | Before | After |
| --- | --- | --- |
| Both nodes killed | 62; 57 ms | 58; 63 ms |
| Both stopped with SIGSTOP | 281; 292 ms | 244; 326 ms |

No save failed, and no work was dropped. The staff's p99 was back at its earlier level within 2 s. In the first runs of the new build it later reached 1.2 and 0.6 s, which the second did not repeat.
Whether the gates hold again could not be shown: that machine missed the 25 ms before any fault, even at 2,000 changes a second.

## What is left

A sudden jump to a delay of 1 s looks like silence at first. Connections were dropped and leaders replaced, and service resumed after 13 s in the simulation, and about 20 s on real processes. That was [fixed later](bugs/sudden-delay-stops-service.md).
