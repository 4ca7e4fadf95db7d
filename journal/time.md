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

## Known limit

A node that starts with one peer, neither knowing the agreed time, takes the earlier clock. If that is
the wrong one, versions lag until a third node is heard.
