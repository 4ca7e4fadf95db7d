# Catching up from the log on disk

## Problem

A node kept 128 MiB of log in memory for all its groups, and a follower that fell behind that fetched a whole copy: 24 of them in one run on real machines.
During a copy the leader kept eight times as much, which is under a minute of the peak. So a copy that took longer was followed by another, each with all of the group's rows.
In the simulation, a follower that missed 300 writes fetched a copy, and a slow copy under load was fetched twice.

## Options

| Option | Verdict |
| --- | --- |
| Raft's storage reads the disk | The library asks synchronously, in the loop that sends every group's heartbeats. An asynchronous read would have to fake "no entries" and nudge it later. The backlog would also go through the link, and through the follower's log. Not built |
| The follower leaves its group and is streamed committed entries | Chosen. With a checkpoint at the end, that leaves exactly what a copy does, so no rule of Raft or of doubt changes. The price is that it does not vote meanwhile, as with a copy |
| An index of each record's place | By arithmetic 86 MB for five minutes of 24 busy groups. Not built. A reader scans frames, and passes over other groups' records undecoded, so it reads the log once for each group |
| Keep a fixed number of files | It costs disk and page cache in calm times, and is still outrun by a long copy. Not built |
| Each replica keeps its log while some peer is silent | Tried, and the simulation failed it: a rebooted node is no longer silent while it is in doubt, so the followers let go, and one of them then led |
| The leader's heartbeats carry the lowest index that any member has | Chosen. Nothing is kept in calm times |

A released file takes a spare's name at once, so a restart does not replay it and no format changes. It is reused only when nobody wants it.
Files also hold entries that were overwritten. The replica remembers the first index of each term that it has trimmed from memory, and the reader takes only entries that match.

## Replay

The loop replayed one group after another, a megabyte at a time, since a replica with no leader never used an applier. The host now replays all groups side by side before it
takes any part, and reads the log's files side by side. `BenchmarkOpen`, on three full files in memory, went from 0.82 to 0.35 s on five cores of a busy machine. Most of it is the first touch of memory.
[failover.md](failover.md) has a restart on real machines.

## What is left

- A node that restarts forgets what it kept for others, as its spares have no index.
- One group's replay uses one core.
- Once the log for a copy takes over a quarter of the source's free disk, the oldest goes, and a second copy follows. That one is [a sequel](healing.md).
