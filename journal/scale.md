# Many machines

## Problem

The cluster had run only on one machine. The goals were 80% of a core's rate at 48 machines, the bad day at its true size, and a thousand
machines. [The sizing guide](../docs/sizing.md#measurements) has the results. Most ran once or twice, so this page has causes for few of the misses.

## Connections grew with the square

Reading the code showed it before any run. Clients asked the nodes in turn, and a node that was asked for an audit called every other.

| Option | Verdict |
| --- | --- |
| Clients keep to a few nodes | Built, with eight. It does nothing for callers behind a load balancer, and one core still sends a thousand messages a page |
| Relays in a square, so that a node calls 2√N others | Built, above 64 nodes. At 991 the median node had 152 open files |
| Relay writes too | Only reasoned about. A relay's own repeats would get round the fence between attempts |

Direct calls were never run at 991, so the relays' gain in time is not measured. Calls to one group, and the status, stayed direct, as a star has only N connections.
That was the wrong guess: a star opens them all at once, and one core cannot finish a thousand handshakes within the 1 s that each is given. In a trial that asked 64 at a time,
one node found all 986 live ones in 9 s, and in 0.7 s once connected. The status now asks that way. Since `90f37a7` a node opens all its call connections that way, which has not been run at that size.

## Small parts

On 48 nodes a job's batch reached each as ten items, in a request of its own, which the node took for a person's. Parts now share requests and are marked as bulk.
These are single runs at peak, on 48 two-core machines with 16 clients:

| Jobs' parts wait up to | People's calls wait up to | Beat | Changes a second | Staff median, ms |
| --- | --- | --- | --- | --- |
| 0 | 2 ms | 2 ms | 70,300 | 175 |
| 20 ms (chosen) | 2 ms | 2 ms | 80,600; 80,300 | 111; 177 |
| 200 ms | 2 ms | 2 ms | 81,100 | 160 |
| 200 ms | 10 ms | 8 ms, and from a quarter of the load | 107,700 | 201 |

The guess was that jobs' parts were the main cost. Sharing them gained only a seventh. The profile was flat, with a quarter in system calls, and the tunnels took as
much again as the node. What is left is people's single calls and the replicas' beats. The last row shows that waiting longer buys a third, which is
far from the goal, and ten reads in a row would then break the staff's gate. It was a trial with other constants, and was not kept.

A beat that follows the probes' round trip, one connection for both directions of a link, and fuller requests for a crowded node came later. Reads without a probe were not tried.

## Moves under an even load

Two faults showed only with real loads. After a doubling, new replicas averaged their load up from zero, so the groups that had stayed looked hot and
were moved. And during undos on 48 and 64 machines, replicas of up to a gigabyte were moved, most likely because the trace's rows made the home look hot for the 30 s that
were averaged. Only a leader that has led for the whole window now reports a load, and the window is ten minutes. The undo on 991 machines moved nothing for load, but was over before any
leader had led that long.

## The number of groups

Spare groups cost less than feared: 17% more CPU with 8 for each node, and 29% with 32. The default stays at two, and `recant init` and the status say what that allows.

## Three rounds of runs

The first round, at `8cffe39`, missed most goals. A second was cut off and its results were lost; it left only a guess, that [callers wait for clocks](time.md#nodes-that-agree-different-times),
which proved right. The third gave the guide's figures. The machines differ as well as the builds, so the table does not say what any one change gained.

| | First round | Third round |
| --- | --- | --- |
| The bad day's servers | 64 of 4 cores | 30 of 8 |
| The undo | 66 s | 33 s |
| Staff saves, worst p99 before the power loss | 121 ms | 45 ms |
| Export, rows a second | 4,011 | 15,074 |
| CPU for a change | 521 µs | 369 µs |
| The most changes a second | 246,666 | 450,967 |
| A core among 48 against one among 6 | 28 to 35%, on 2 cores each | 81 and 85%, on 4, with larger clients and 64 job sessions |
| Doubling: the saves' worst p99, and its ratio to the usual | 596 to 639 ms; 2.0 to 2.6, near the limit of one-core machines | 64 to 79 ms; 3.8 to 5.0, at a third of the limit |

Doubling three nodes on one machine, at `ef4c848`, had given ratios of 2.1, 4.0 and 2.8. The cures of `5ab3993` were therefore not enough on real machines. The third round
only sampled counters there; the next step is a trace of one slow save during a move.

Runs of the third round that the guide leaves out:

| Run | Result |
| --- | --- |
| A trial on the 30 servers: 150,000 a second for 20 s, on 3 million records | Saves' p99 16 ms, reads' 15 ms, first pages' 69 ms; the export missed, at 13,322 rows a second |
| The same for 30 s at `9459d1c`, some 15 s after every node was killed and started, with 114 million records stored | No wrong answer. Saves' p99 was 96 to 632 ms in each of the first six seconds, and 12 to 23 ms in the others. Over the worst 10 s it was 438 ms |
| The first start of 48 nodes | One could not bind its port, which the process before it still held. A new cluster's groups wait for all their founders, so nothing was measured |
| The first run of 48 at peak | The script's time limit ended it while it read history back, so it has no report |

The first bad day was spoilt by its set-up. Only 8 GiB of a machine's disk could lose unsynced writes, so the victim's `history` folder was a link to another disk. A new store
clears that folder, link and all. The small disk filled, and the node gave up its shards long before its power was cut. The second run linked single groups' folders after the first start.

Reading all history back is slow on many nodes: about 240,000 rows a second on the 48, with nothing else running, and 550,000 on the 30. That was not looked into.
