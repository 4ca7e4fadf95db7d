# Cuts on quiet groups

## The problem

An audit's first page cost each quiet group 2.5 syncs and 13 packets, even if nothing had been written for an hour. A default cut in the past would have cured that, and broken `fresh-cuts`.

## Barriers caused barriers

A cut is the highest of the groups' stamps, and each group below it commits a barrier. That barrier was stamped with the present. So the next cut was the last of those barriers, and
every other group was below it again. A barrier is now stamped with the cut itself. After one page, all quiet groups have the same stamp, and the next needs none.

That passed in the simulation, and changed nothing on real processes: still 48 syncs a page. The simulated caller sent no causal token. A real client sends back the last reply's, which was
the node's clock, and a cut must reach it. An audit's reply now has the lowest token that covers its cut and its request, and the test uses the Go client.

## Followers as witnesses

Each leader confirmed its stamp with a probe to both followers: four packets. But the page goes on to ask a follower of each group for its matches. That reply now carries the follower's
[testimony](witnesses.md), and the page is shown only once every leader has its witness. A leader that has none, or needs two, probes as before, and the page is read again if the cut has moved.
A node that follows a group sends its own testimony with its question, for any kind of cut.

| For each group, in a simulation of 12 nodes and 24 groups | Syncs | Packets |
| --- | --- | --- |
| Witnesses alone | 1.22 | 8.5 |
| With exact barriers, and the node's clock as the token | 1.23 | 8.9 |
| With exact barriers and exact tokens | 0 | 2.1 |

```sh
RECANT_SLOW=1 go test ./internal/verify/sim -run QuietGroups -v
```

As 12 processes with 24 groups, a page with no match went from 45 syncs, 290 packets and 21 ms to none, 39 and 2 ms, in one run each.

## Where a sync cannot be avoided

The first page after a write to any group, or with a newer token from another kind of call, still costs every quiet group a barrier, unless its rows end before that group's stamp. Something must be stored for that. The cut has to cover the write, and no group may ever stamp a change
below it. Suppose that a quiet group's nodes have stored nothing, lose power, and come back with their clocks set back while the other group is down. Nothing tells them that the audit happened, so they
may stamp below its cut. The only way out is to have stored a bound in advance, which a later leader must then pass.

We built that. A barrier also reserves some time ahead of its stamp. Within it the leader promises from memory, and a new leader waits until it has passed. The same simulation had one busy key, and then killed a node:

| Time reserved | 20 pages a second: syncs; packets for each group | 3 pages a second | The slowest save after the kill |
| --- | --- | --- | --- |
| None | 1.22; 8.9 | 1.64; 8.4 | 18 ms |
| 250 ms | 0.32; 3.8 | 1.63; 8.7 | 228 ms |
| 1 s | 0.09; 3.0 | 0.41; 3.7 | 980 ms |

It lost. It saves syncs on disks that have nothing else to do, and people pay for that at each failover, handover and split. [The patch](quiet-cuts.patch) applies to the commit that added it, and needs `go generate` after.

A new leader would not have to wait if it learned the promise from the memory of a majority, and fell back on the reserve only after their restart. That is a second recovery protocol, with
its own cases for old disks and changes of members. It was not built. Nor was asking only the groups that can match: each leader must still say that it has nothing newer.
