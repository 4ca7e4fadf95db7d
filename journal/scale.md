# Many machines

## Problem

The cluster had run only on one machine. The goals were 80% of a core's rate at 48 machines, the bad day at its true size, and a thousand
machines. [The record of runs](runs-many-machines.md) has the results. Most ran once or twice, so this page has causes for few of the misses.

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

The first round, at `8cffe39`, missed most goals. A second was cut off and its results were lost; it left only a guess, that [callers wait for clocks](time.md#the-pull-which-this-replaces),
which proved right. The third gave the guide's figures, but for doubling. The machines differ as well as the builds, so the table does not say what any one change gained.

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
only sampled counters there; [a later trace](#why-doubling-slows-saves) found why.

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

## Why doubling slows saves

In the third round, three clusters of 6 four-core servers with four clients each were doubled at 30,000 changes a second, in 17 to 18 s. The saves' p99 went from 14 to 70 ms, from 17 to 64
and from 16 to 79. The reads' rose 2.3, 1.9 and 2.1 times.

A trial build of `a41d4f8` logged every slow step of a save, in the client and on the nodes. Followers put their own waits into their acknowledgements, so no two clocks were compared.
A small program on each machine timed UDP round trips to the others, and stalls of each core. Two clusters, A and B, each went from 6 four-core servers to 12, with two eight-core clients.
The load was the guide's, for 55 to 75 s, and the nodes joined after 22 to 38 s.

The 32,573 saves over 25 ms during the moves of the first five runs without a cure, by their longest part:

| Part | Share |
| --- | --- |
| The ten reads before it ran past the time to save | 85.5% |
| Between the client and the node | 5.9% |
| Between the leader and the follower whose answer committed it | 3.2% |
| On the node, outside the leader's handler: forwarding, retries and tokens | 2.5% |
| Held or repeated by the client | 1.6% |
| Waiting for the beat | 0.5% |
| The log's queue and sync | 0.3% |
| The write lock, judging, the loop, applying and waking | 0.4% |

So the saves' ratio is larger than the reads' because the drill adds ten reads up. The reads were slowed by two faults, and each had a trial cure.

- **Wrong routes.** When a move ends, the layout prefers the new node as leader, but that waits until 3 s after its last copy. A node with no replica names the preferred one, or the last that it heard of.
  The client takes all its routes from whichever node it asked last, and does not ask the wrongly named node, whose routes have not changed. *Cure:* in `adopt`, keep a group's leader if it is still listed and
  working and the source holds no replica; and when the leader does change, forget the epoch of the new one, so that its next reply has the client ask it.
- **Copies fill the path.** *Cure:* all of a node's copies share 20 MB a second, sent in chunks of 32 KiB. The round trip's p90 between the two nodes was then 3 to 6 ms. A fixed rate suits neither repairs nor
  faster networks; [a limit on a copy's bytes in flight](#the-cures-for-doubling) came later.

Each row is one run, named by its cluster and its turn. None had a wrong answer or dropped work.

| Change | Run | Saves over 25 ms: before, and in the moves | Usual p99, ms | Worst | Ratio | Calls forwarded in the moves | Moves, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| None | A1 | 2.8%, 20% | 41 | 234 | 5.7 | | 17 |
| | B2 | 7.8%, 21% | 62 | 214 | 3.5 | | 19 |
| | A3 | 2.9%, 34% | 57 | 170 | 3.0 | 11,563 | 18 |
| | B4 | 2.1%, 17% | 63 | 100 | 1.6 | 11,428 | 15 |
| | A8 | 7.4%, 29% | 56 | 108 | 1.9 | 11,170 | 16 |
| | B9 | 10%, 22% | 85 | 167 | 2.0 | 8,221 | 17 |
| Data in memory, not on the disk | B1 | 1.9%, 4.1% | 40 | 72 | 1.8 | | 16 |
| No huge pages | A2 | 2.8%, 12% | 43 | 141 | 3.3 | | 16 |
| Copies at 10 MB a second, in the usual chunks | B3 | 2.2%, 2.3% | 32 | 101 | 3.2 | 25,872 | Under half done in 27 |
| Copies at 20 MB a second | A4 | 4.4%, 14% | 87 | 120 | 1.4 | 48,690 | 36 |
| Routes | B7 | 20%, 29% | 451 | 212 | 0.5 | 896 | 14 |
| | A10 | 1.4%, 9.0% | 31 | 89 | 2.9 | 605 | 15 |
| Routes, and copies at 20 | B6 | 0.7%, 0.9% | 18 | 36 | 2.0 | 1,426 | 38 |
| | A7 | 27%, 26% | 225 | 133 | 0.6 | 1,335 | 37 |
| | B8 | 24%, 19% | 115 | 162 | 1.4 | 2,641 | 37 |
| | A9 | 3.5%, 7.7% | 29 | 73 | 2.5 | 2,658 | 39 |
| | B10 | 12%, 12% | 66 | 93 | 1.4 | 4,674 | 40 |

The paced moves lasted until about the end of their runs, so their times are lower bounds, and the last handovers may be missing. Three more runs with cures were lost to the scripts:
two were cut off in their final check, and the third's report was not collected.

**Each cure removes its own symptom, but the goal is not shown to be met.** With both, the moves added at most 4 points to the share of slow saves, against 12 to 32 without. But the hosts took up to 1.5 cores
from a machine, the usual p99 varied 25-fold, and a bad start flatters the ratio. The two quietest runs with both gave 2.0 and 2.5.

| Guess | Finding |
| --- | --- |
| Log syncs wait for copies, or for growing files | Wrong. Under 0.1% of the syncs during moves took over 10 ms. But the one run without a disk was much better, and lacked the stalls of up to 50 ms that single cores of the receivers otherwise had. That was not followed up |
| Handovers pause a group | Slight. A run had 13 to 31, and at most 290 retries of reads and writes |
| First touches of memory | They are slow, about 9 ms for a huge page, but slow reads coincided with them no more often than by chance in the two runs examined |
| A new leader's backlog or cold cache | Slight. Reading the value was the longest part of under 1% of the slow reads in the runs examined |
| Hosts withhold cores | Fits the slowness long after the moves. In two runs of the third round, outside the moves, the median second's p99 was 13 and 15 ms while no server lost 0.1 of a core, and 35 and 26 ms while one lost 0.3 or more. None lost that much in the other run. A wrong route can outlast the moves too: in B4, about 1,000 calls a second were forwarded for 13 s, starting 11 s after them |

## The cures for doubling

The routes' cure is `92efce3`. With it came `5e22567`: the client compared replies with the quickest that a connection had ever seen, so a node that slowed for good counted as crowded
until it reconnected. That was found by reading, and is shown only by a test.

| Option for copies | Verdict |
| --- | --- |
| A fixed rate | Tried [above](#why-doubling-slows-saves). It doubles the moves' time, and suits one network |
| A window of 128 KiB, or 50 MB a second times the round trip | Tried once. A copy made 21 MB a second, and the moves took 37 s |
| A window of 384 KiB | Tried once. 42 MB a second, and 20 s |
| 256 KiB, or 125 MB a second times the round trip | Built, in `323be2d`. These machines' round trips of 2 to 3 ms give about the last row's window |
| A window that follows the delay, as a background TCP's does | Only reasoned about. It needs acknowledgements, and so a new call between nodes |
| The same window for repairs | Rejected. A group with two replicas matters more than the staff's p99 |

The window is gRPC's own, on a connection that the receiver opens for the one copy. So the stream, its checks and its resumption are unchanged. The round trip is the quickest of four pings.
On saturated cores those took up to 28 ms, which widens the window to megabytes, so the limit does little for a node that is short of processor time.

These runs were made in this order, on one set of 12 four-core servers and two eight-core clients, with a new cluster each time. "Old" is `017ce58`, and "routes" has the client's two changes.
Runs 1 to 5 lasted 70 s and the rest 62. The round trips are UDP, between all old and all new machines. None had a wrong answer or dropped work.

| Run | Build | Changes a second | Saves' p99: usual, worst, ms | Ratio | Reads' p99: usual, worst, ms | Round trips' p99: before, in the moves, ms | Moves, s | Most cores withheld from a machine |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | Routes, 128 KiB | 30,000 | 120, 156 | 1.3 | 34, 45 | | 37.4 | 0.4 |
| 2 | Old | 30,000 | 91, 188 | 2.1 | 25, 60 | 8.1, 16.9 | 17.0 | 0.2 |
| 3 | Routes, 384 KiB | 30,000 | 30, 75 | 2.5 | 19, 34 | 6.7, 9.3 | 20.0 | 0.4 |
| 5 | Both, as built | 30,000 | 803, 1,347 | 1.7 | 121, 253 | 8.6, 10.5 | 19.0 | 4.8 |
| 6 | Routes | 30,000 | 180, 220 | 1.2 | 44, 55 | 8.8, 15.0 | 18.9 | 1.3 |
| 7 | Both | 30,000 | 109, 269 | 2.5 | 29, 49 | 8.8, 10.5 | 20.6 | 1.9 |
| 8 | Old | 30,000 | 98, 182 | 1.9 | 26, 47 | 7.4, 15.0 | 23.0 | 0.5 |
| 9 | Both | 30,000 | 277, 227 | 0.8 | 68, 54 | 8.1, 10.3 | 23.6 | 1.3 |
| 10 | Routes | 30,000 | 212, 210 | 1.0 | 64, 64 | 7.9, 19.5 | 19.0 | 0.7 |
| 11 | Old | 15,000 | 75, 266 | 3.6 | 30, 51 | 7.3, 21.3 | 17.3 | 0.9 |
| 12 | Both | 15,000 | 69, 97 | 1.4 | 25, 32 | 8.5, 10.7 | 18.0 | 1.2 |
| 13 | Old | 15,000 | 64, 223 | 3.5 | 26, 49 | 7.1, 35.9 | 16.5 | 0.8 |
| 14 | Both | 15,000 | 72, 123 | 1.7 | 26, 31 | 8.6, 11.5 | 20.4 | 0.8 |
| 15 | Routes | 15,000 | 60, 131 | 2.2 | 28, 39 | 8.7, 21.1 | 16.9 | 0.8 |

Run 4 was lost to the script: a node could not bind a port that the last run's process still held. Run 1's moves outlasted its load by 2 s. One client machine was replaced after run 5.
The rate was halved after run 10, as the usual p99 had varied too much to compare builds.

- **The window shortens the queue.** In the moves, the round trips' p99 was 10 to 12 ms in all five runs with it, and 15 to 36 ms in all seven without. The moves took 20.3 s on average, against 18.4.
- **At 15,000 a second the staff gained.** From much the same usual p99, the worst was 97 and 123 ms, against 223 and 266. That is two runs of each, and one with the routes alone gave 131.
- **At 30,000 no gain shows.** The new build's waits were higher than the old one's, before the join as well, in runs whose clients lost 1.3 to 4.8 cores against at most 0.4. Run 10 had a usual p99 of 212 ms
  with little withheld, and run 3, with the same client, had 30. Hosts are the likely cause, but these runs do not rule out a cost of the client's changes.
- **The goal is still not shown to be met.** The quietest run, 3, had nearly the built window and gave 2.5. Forwarded calls were not counted this time, and the receivers' stalls are still not explained.
