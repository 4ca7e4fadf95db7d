# Starved processes, and a node that returns

Earlier tests left drills that went unanswered for two minutes on saturated cores, with no logs. All the runs here were single ones, and
all but those at 70,000 changes a second shared their cores with other work and kept their data on a tmpfs.

## Two minutes with no answer

The drill now keeps every process's goroutines once a call is 40 s late. Four quick drills on two cores finished, and so did three with `--faults kill-all`.
Three under the race detector, beside the client's tests, all timed out. The first guess was that auditors' pages queued without end at their floor of the
budget. That was wrong: in two of the three the nodes were **idle**. No lost wake-up or leaked turn showed. There were three loops in which
a timeout caused the work that caused the next one:

| Loop | How it showed | Change |
| --- | --- | --- |
| A starved client times its probe out, drops the connection, and sends every call again | Hundreds of calls opening streams, and links being closed | `wait.WithPatience` leaves out the time for which the process could not run |
| Each late call pings its peer, and the slowest ping drops them all | 124 pingers on one node | One ping at a time for each connection |
| A starved node gives up each TLS handshake after a second | With 32 clusters under the race detector on two cores, about 30 were not ready after a minute | The dial has the same patience. Then none failed to start |

A longer fixed timeout would have slowed every failover, and the client's doubling timeout starts again at any reply.

The same three drills still time out. Their stacks now show no reconnections, only the drill waiting for a core and for its own locks; its two minutes cover a
person's eleven calls, and its error names whichever was last. Heartbeats and elections keep their fixed times, so such nodes still lose their leaders, and a write that finds none for
30 s after an unsure attempt ends as `outcome_unknown`. That, or the client's probe, probably explains one such failure of a client test.

## Seven seconds after every node is killed

The drill started the nodes one after another, and the first waited for its peers. Started together on two cores, they are down for 2 s, read their logs
for 0.5 s and replay them for 1.1 s. The staff's queue then takes 2 s more. The longest wait fell from 7.3 s to 5.5 s.

## A node that is killed at 70,000 changes a second

These are six runs of the `standard` profile, with three nodes on six quiet cores, and every wait of over 20 ms logged.

| When | Longest wait | Cause |
| --- | --- | --- |
| The kill | 213 to 738 ms | Peers see the connections close only after 140 to 230 ms, probably as the kernel frees a process's memory first. The election then takes 20 to 130 ms |
| The replay, for about a second | 106 to 177 ms in four runs | Probably the shared cores: no person's call goes to that node yet |
| It takes its groups back | 30 to 75 ms in those four | Cold caches |
| Once, 4 to 8 s after it serves | 55 to 392 ms | **Not found.** It comes with a long turn of some node's Raft loop |

In the first two runs the node took over 6 s to open, against 0.5 to 1.1 s in the rest; staff did not notice. The machine's memory was new, which may be why.

One run took a group back while it still replayed others, and a node now waits for all of them. These did not pay:

| Tried | Result |
| --- | --- |
| Taking back one group every 2 s | Two bumps of about 50 ms in place of one of 66 |
| Touching 768 MB of the value cache at the start | 30 to 75 ms, against 66 |
| Filling the head table's pages in the background once it is busy. A page that is read and then written costs four times as much to fault in | A replay outruns it: a million heads took 0.45 to 0.62 s of system time, against 0.38 to 0.40 |

## A slow seed

Moving seed 220,372 at `bcff4d0` took 21 s on busy cores, and 13 s with a profile. It has no busy loop: seven nodes with five replicas run 88 rollbacks and 37 copies in 24 simulated seconds, and
the Raft loop takes 9% of the time.

## The tests on a slow machine

The tests ran with `GOMAXPROCS=32` on 12 cores. Busy loops of a higher priority took 40 to 50% of each core, and all of it in bursts of up to 700 ms.
Other runs paused all the test processes together, for 0.6 to 1.5 s at a time, with about 2.5 s between pauses.

| Found | Cause |
| --- | --- |
| All three short forms of the fault suite saw elections with no fault | Nodes took their own pause for their peers' silence |
| A starting node accepted a revoked token | A pause used up its time for asking |
| The console's export was empty | The test read the browser's placeholder |
| The backup amid reverts needed four of its five attempts | Copying a cut that came too early outlasted the rollback |
| Half of the simulation passed `go test`'s 20 minutes under `-race` | It was one process on one core |
| The rollback tests had not ended after 16 minutes under `-race` | With the race detector, Pebble takes a stack trace under a lock at each read of a table. Every unconditional write with an idempotency key makes such reads |

With those fixed, the tests of `.ci/run` passed beside the busy loops in their one run, which took 26 minutes.
The fault suite still holds a cluster to limits in real time, so a stall at the wrong moment can fail it.

At first the busy loops hardly slowed the nodes that run as processes. Each has a session of its own, and Linux's autogroups divide a core between sessions before priorities count.
