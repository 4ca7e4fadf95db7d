# Time

## Problem

One wrong clock must move no version by more than 20 ms, and a stamp from the future, once in a log, never
goes away. A minority of wrong clocks must never set the time. A write that follows another, with no token, must sort after it.

The first design gave each node the median of its own four or so peers. It failed both of the later demands. Two of six clocks that started first set the time for good,
and on nine nodes with clocks 10 ms apart, 7 of 2,000 pairs of HTTP writes sorted backwards.

## Decisions that stand

**A version is plain nanoseconds.** Putting the group in the low 12 bits would make versions unique across
the cluster, but leaves microsecond ticks: a batch of 10,000 in one group would run 10 ms ahead. So versions can
tie between groups, and history's order is by version, then key.

**Callers wait; they never push.** Any bound within which a token moves the clock is either small enough to refuse honest tokens, or large
enough to break the 20 ms limit. Waiting out a lead of up to 250 ms needs no such choice.

**Round trips bound the peer's monotonic clock, not its wall clock.** A step of the wall clock then shows at once, and the bounds stay valid.

**A step waits 1.5 s.** A bad clock on A being fixed just as B's goes bad looks like two bad clocks until A's next heartbeat.

## One time

Only the last of these was built. The others were set aside by reasoning.

| Option | Why not |
| --- | --- |
| Keep local medians, and wait out the largest difference | No node knows that difference, and it is as large as sound clocks' own: 10 to 50 ms for each write |
| The control group's leader keeps the time | An election needs the time, so a start would need a second mechanism. With that group down for long, nobody would steer |
| Gossip the least clock in the cluster, and wait for it | It needs no keeper, but nodes must drop a silent peer from the least, and that peer may still be serving |
| Spans around a keeper that any node may claim to be | Chosen. A claim changes nothing until most nodes follow it, so two keepers do no harm |

Shared groups form a ring, 250 hops across at 1,000 nodes, and doubt grows with each hop. A graph of constant degree would give about four hops. √N hubs give two, for about
90 links on each of 31 nodes. Every clock votes, because a minority of the cluster can be most of any sample.

The wait is at the node that answers the caller, and not at the leader. The hop back hides more of it, no lock or turn is held meanwhile, and one place covers every call.

| Measured on one busy 32-core machine, in single runs | Before | After |
| --- | --- | --- |
| Pairs that sort backwards, of 2,000, on nine nodes with clocks 10 ms apart and data in memory | 7 | 0 |
| The wait in that run, for each write | | 6 µs; the doubt was at most 0.34 ms |
| The wait in the quick drill at 16,450 changes a second, on three nodes | | 0.05 s of 642 s in requests; the doubt stayed under 0.38 ms |
| `BenchmarkOutwaitWhenOver` | | 39 ns, and no allocation |

On a sound network, the simulation's nine nodes keep order by the one time alone. Across a partition, with the wait taken out, the second write sorts 2 to 3 ms early.

A wrong guess: a starting node took the middle of its first span. A trip that was slow one way then put it 4 ms ahead. It now stays near the earliest.

### The pull, which this replaces

With local medians, a token from the foremost node waited at all the others: on 48 machines with clocks 50 ms apart, the median save took 83 ms. Letting a peer's
timestamp pull a node's time up to 100 ms forward brought that to 5.2 ms. Its first form hardly faded, as nodes pulled each other back up, so pulled time ran a sixteenth slow.
With one time there is nothing to pull. Those 48 machines have not been measured again.

## Any doubt

At first a node in over 10 ms of doubt gave up the order, and [answered wrongly](bugs/order-lapses-in-doubt.md). Only the last of these was built.

| Option | Why not |
| --- | --- |
| Refuse in over 10 ms | A cluster whose links are slow would serve nothing |
| Wait until every node has seen the stamp | One dead node would stop every reply |
| Wait out any doubt, with no limit | A side that is cut off for a day stamps 35 s ahead. When it returns, every node's replies wait that long |
| Wait out any doubt while the keeper hears most clocks, and up to a second otherwise | Chosen. Slow links bound the doubt, and a return costs the others a second at most |

Three rules had rested on nobody relying on a wide span:

- A keeper stopped its span from widening only if most nodes followed it over quick links. Any links now do, and it is replaced only by a node that has a quick one. Otherwise each new keeper would add its own doubt to everyone's.
- A keeper with a wide span dropped it at once. It now does so only if every node follows it. With a node missing, it keeps what lies within 10 ms of most clocks, and slews the rest away in 50 s.
- A reply's token was the newest stamp on the node, which doubt can put so far ahead that others call it invalid. In that case it now covers only what replies have shown.

At first the nodes of a minority still took the part from each other every 3 s. Over links of 1 ms their doubt was about 2 s after 45 minutes, and not 1.1. They now wait a minute, unless they hear more clocks than the keeper does.

A wrong guess: a partition of 40 s would show the bug. Simulated clocks do not drift, so the best guess was right. It took a start over slow links.

## A start

Two of six nodes cannot tell whether their clocks are both right or both a day ahead, and the last stamp in their logs cannot tell them either: the cluster may have been down for a day.
So a start with no kept time needs half the clocks, even if those that are up agree. `--trust-clock` is for a cluster that has lost more than half its nodes for good.
For the same reason a start goes by the count of clocks and not by zones, as two small zones can be a minority.

## Ambiguous times

The present in Unix microseconds has 16 digits, as a version has. From 2030, both readings of such a number fall within the life of a cluster that began in 2027, so no rule about ranges
lasts. Looking the number up would not cover cuts, which are no change's version. So the cluster skips the stamps whose text has no letter, which costs at most 10 ns, and bare numbers are refused.
A version of all digits from format 1 is accepted until its reading in microseconds is under a year away, which is March 2029 at the earliest. After that the refusal gives its exact time, to use in its place.
