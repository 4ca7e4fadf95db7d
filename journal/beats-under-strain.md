# Longer beats under strain

**The problem.** On nine machines with cold data, a profile showed a flat 254 µs a change in the nodes, and 333 on the machines. The nodes sent 45,000 packets a second, nearly all for beats: a probe
with an append, its answer and the append's, with each of six peers. A packet costs those machines about 100 µs at its two ends, in the node, the kernel and the tunnel. With the syncs, that was a fifth of all CPU.

A node's beat follows its own probes' first answers. So the slowest node had long beats already, but its peers did not, and it had to answer theirs.

## The trial

A scratch build changed the shortest beat every 4 s, on the wall clock, through one run of 128 s with 120,000 changes a second offered. Each row is seven or eight phases. Backlogs pass from one phase
to the next, so trust the costs more than the rates. Answers were not checked.

| The shortest beat | Changes a second | The machines' µs a change | The nodes': mean; median and range | Packets a second | Syncs a second |
| --- | --- | --- | --- | --- | --- |
| 2 ms | 95,300 | 246 | 189; 183 (146 to 322) | 51,500 | 3,650 |
| 4 ms | 110,500 | 217 | 170; 161 (148 to 288) | 44,900 | 3,920 |
| **8 ms** | 121,400 | 190 | 155; 152 (142 to 190) | 35,300 | 2,570 |
| 16 ms | 129,200 | 171 | 143; 143 (125 to 168) | 28,200 | 1,510 |

The first two rows have three phases in which a machine stalled, so the gain from 2 ms to 8 is nearer 12% than 23%.
The same run switched [lingering](lingering-parts.md) on for nine nodes: 206 µs against 201, so nothing.

## The design

A [strained](strain.md) node says so in its heartbeats. It and its peers then take a beat of at least 1.4 ms for each peer, rounded down to a power of two, and 8 ms at most.

**That alone seldom fired.** In a later run the slowest node had batches waiting for 80% of the time, and the nodes still sent 47,000 packets a second. The Go client holds batches back from a crowded node, so we
think that the queue was in the clients. A node now also says so for 3 s after its batches have waited for 60% of the time. The other nodes' waited for 20 to 50%.

| Option | Why not |
| --- | --- |
| Always 8 ms among nine | Each read would wait 3 ms more on a cluster with time to spare |
| 16 ms under strain | It gains another tenth, but a person's ten reads in a row would take 160 ms |
| Follow the slowest peer's answers, with nothing new on the wire | A distant zone would lengthen the beat for good |
| Have the client send once 96 keys have gathered, whatever its window | Switched within one run on very slow machines, it gave 365 µs in the nodes against 377, with phases from 283 to 563. Not shown, so left out |
| Follow a node's own strain | The nodes that need to slow down are the ones that have time |

**It costs** people about 3 ms for each read and save while some node's jobs are far behind, and for 3 s after. Three nodes keep their 2 ms, as their beats cost a third as much.
