# Time

## Problem

One wrong clock must move no version by more than 20 ms, and a stamp from the future, once in a log, never
goes away.

## Decisions

These were settled by reasoning, and then held by the tests in `internal/hlc`.

**A version is plain nanoseconds.** Putting the group in the low 12 bits would make versions unique across
the cluster, but leaves microsecond ticks: a batch of 10,000 in one group would run 10 ms ahead. So versions can
tie between groups, and history's order is by version, then key.

**Callers wait; they never push.** The starting design accepted a token within a small bound of the agreed
time. Any bound is either small enough to refuse honest tokens from a node whose estimate differs, or large
enough to break the 20 ms limit. Waiting out a lead of up to 250 ms needs no such choice.

**The offset is a median of 31 medians.** With one median, a bad clock on A being fixed just as B's goes bad
looks like two bad clocks until A's next heartbeat, and a year's lead would be permanent. The minimum over the
window was the first idea; it turns the mirror case into three seconds of lag. The median handles both.

**Round trips estimate the peer's monotonic clock, not its wall clock.** Picking the quickest of the last 16
trips filters load, but would hide a step of the wall clock for 1.6 s. Each heartbeat carries wall less
monotonic exactly, so a step shows at once and the filter stays valid.

## Nodes that agree different times

A node takes its median among about four peers, so in a large cluster the agreed times differ by as much as sound clocks do. A caller's token comes from the
foremost node, and waited out the difference at every other. Three nodes never show this, as they share one median. A counter of those waits confirmed it on virtual machines
with unsynchronized clocks, in single runs of 15 or 20 s:

| Servers, and changes a second | Clocks apart | Pull | Seconds waited each second, all requests | Saves, median and p99, ms | First page, p99, ms |
| --- | --- | --- | --- | --- | --- |
| 12, 20,000 | 14 ms | None | About 6 | 4.2; 14 | 47 |
| | 50 ms | None | About 18 | 5.8; 77 | 63 |
| | 50 ms | First form | 0 | 4.7; 17 | 67 |
| 48, 50,000 | 50 ms | None | 271 | 83; 366 | 469 |
| | 50 ms | As built | 9 | 5.2; 12 | 65 |

So a node that sees a peer's timestamp up to 100 ms ahead runs on from it. Only peers' timestamps do that, so callers still never push. Versions were already
following the foremost node, through the hybrid clock; the pull keeps time moving between messages.

The first form shrank a pull at each settling of the offset. It passed 1,700 simulation seeds, but a unit test showed that it hardly faded: nodes settle at
different moments, and each was pulled back up by a peer that had not yet settled. Pulled time now runs a sixteenth slow, which no order of messages can undo. The price is
some waiting far from the foremost node, and that a lead outlasts its cause by a little over a second more than it did.

## Known limit

A node that starts with one peer, neither knowing the agreed time, takes the earlier clock. If that is
the wrong one, versions lag until a third node is heard.
