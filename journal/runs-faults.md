# Runs under faults, up to release 0.2.0

These checked [the promises](../docs/promises.md).

## The fault suite

These runs are of `e9fe345`. Each cluster ran on one virtual machine with 8 AMD EPYC cores, beside up to two others. None gave a wrong answer.

| `recant-faults` with | Faults | Changes | Rollbacks | Violations |
| --- | --- | --- | --- | --- |
| `--privileged --parallel 3 --faults 225 --seed 1140001` | 217 | 2,504,923 | 264 | `recovers`, in seed 1140004 |
| `--split-into 16 --per-round 8 --parallel 2 --faults 80 --seed 1140101` | 84 | 1,492,452 | 107 | None |
| `--archive --per-round 12 --faults 48 --seed 1140201` | 48 | 855,328 | 48 | None |
| `--restore --split-into 8 --rollback-keys 20000 --jobs 1 --per-round 4 --faults 8 --seed 1140401` | 8, and 2 restores | 614,823 | 17 | None |
| `--flood 400 --jobs 0 --per-round 6 --faults 12 --seed 1140501` | 12 | 1,049,488 | 25 | None |

In seed 1140004 a zone with three of five nodes was lost, and the other two restarted. They then waited for a third clock, which is a [limit of `recovers`](../docs/promises.md#availability). That round's record, with 17 of the faults, could not be checked.
Writes resumed within 882 ms in each of the first run's 24 timed failovers. Two drills with `--faults kill-all`, at 28,000 and 53,000 changes a second, had every answer right.

At `1502c17`, the newest, there was no violation in the 102 faults of `--privileged --parallel 2 --faults 100 --seed 1150005`, or the 20 of `--flood 400 --jobs 0 --per-round 6 --faults 18 --seed 1150501`.

**Five nodes on 8 cores failed `calm-without-faults` under a flood in 2 of 13 rounds**, from `11fec44` to `1502c17`. Both times another cluster was on the machine for some of the round. The cause is not known.
[The journal](fault-suite.md#the-check-of-splits-healing-and-witnesses) has those and the other earlier runs.

Every run below is of `54c22cb`, before `reads-agree` and `operators-calls-once`, but for the two faulty builds. None gave a wrong answer. One failed `recovers`: an audit through a machine that was losing half its CPU to its host
was on page 121 of 134 after its minute. That run was not repeated. [runs-faults.md](runs-faults.md#the-simulation) has the simulation's results.

### On five virtual machines

Five nodes ran with TLS, 512 shards and, but for the last run, three replicas, each on its own virtual machine with 2 AMD EPYC cores. `recant-faults watch` ran on another, 1 to 3 ms away through
tunnels that use those cores. Such machines vary in speed by up to a factor of two. The faults came from outside. A power loss killed the machine's programs and discarded
what they had not synced, and a clock step set the machine's own clock by 500 ms or a year, either way.

| `watch` with | Power lost on one machine, and on all | Partitions, and of those one-way | Other faults | Changes | Rollbacks | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| `--duration 290s --seed 960001 --jobs 2 --rollback-keys 4000` | 5, 3 | 7, 4 | 5 clock steps and 2 pauses | 1,232,859 | 112 | None |
| `--duration 210s --seed 960002 --jobs 2 --rollback-keys 4000` | 1, 1 | 1, 0 | A pause, 3 clean stops and an emptied disk. A sixth node joined and was removed, and another was drained and used again | 667,002 | 44 | `recovers` |
| `--duration 130s --seed 960003 --jobs 0 --rollback-keys 40000` | 2, 3 | 0 | None | 736,996 | 11 | None |
| `--duration 290s --seed 960004 --jobs 2 --rollback-keys 2000`, on five replicas with 4 MiB caches and direct reads | 5, 3 | 7, 4 | 5 clock steps and 2 pauses | 705,106 | 74 | None |

Of the 51 episodes of faults, 7 began between a rollback's cut and its last revert, and 6 of those after its first revert.
Power losses were tested both with the node's mark removed, as a reboot does, and with it kept. To strike the middle of a rollback, some nodes were first frozen.
In the second run, each change of members was followed within about 2 s by a fault. An earlier try of it began with one node down by mistake, and [broke three checks of availability](fault-suite.md#the-check-of-the-last-changes).
The first run's nodes came to hold 130 MB each, so its later restarts [waited for their caches](../docs/architecture.md#people-first) before they asked to lead.

The check `recovers` gives each node a minute to return the whole history, a page at a time, with no other traffic. Just after it failed, the slow machine's node gave 1.3 pages a second, and
the others 5.2 to 5.9. With no deadline, that node and another returned the same 667,002 changes. The run's last scans were not made, and that machine was replaced before the next run.
On such machines, expect background work beside any load to run near its reserves.

| Writes resume after, on one machine | Cases | Worst |
| --- | --- | --- |
| Power lost | 9 | 715 ms |
| Killed | 1 | 63 ms |
| Paused | 3 | 935 ms |
| Isolated | 3 | 837 ms |
| Cannot send | 2 | 690 ms |
| Cannot receive | 2 | 997 ms |

Floods have run on separate machines only at [an earlier commit](fault-suite.md#the-final-check).

Two faulty builds met five power losses of all the machines, at `36333d4`, with disks held to 600 operations a second. One never synced its log, and lost 36,060 of 43,918 acknowledged
writes. The other, `scripts/planted/ack-before-fsync.patch`, syncs just after it acknowledges, and **was not caught**. So these power losses show that the log is synced,
and only the simulation shows that the sync comes first.

### On one machine

These runs used 5 or 10 cores of one 32-core AMD EPYC virtual machine, shared with other work, and kept their data on a tmpfs. Each cluster had 512 shards.
Those of the first run made 2,700 to 6,400 changes a second.

| `recant-faults --privileged` with | Faults | Changes | Rollbacks | Violations |
| --- | --- | --- | --- | --- |
| `--parallel 3 --seed 970001` | 505 | 7,613,886 | 1,063 | None |
| `--restore --rollback-keys 20000 --jobs 1 --per-round 4 --faults 20 --seed 971001` | 26, and 5 restores | 1,855,849 | 47 | None |
| `--flood 400 --jobs 0 --per-round 6 --faults 18 --seed 972001` | 18, and 2,301 calls refused | 1,022,373 | 37 | None |
| `--faults 50 --seed 973001`, and `--only` for each of `kill`, `pause`, `slow node`, `rolling restart`, `old disk` and `emptied disk` | 50 | 903,029 | 147 | None |

The first had 180 [faults](../docs/promises.md#the-faults) of processes, 135 of the network, 81 of disks, 56 of clocks and 53 of members. Among them were 7 joins, 17 drains, 11 removals,
8 nodes and 10 zones lost for good, 26 clean stops and 7 rolling restarts.

The times below are from that run, and none in the other three was over 723 ms. Each runs from the fault until the last group of shards has acknowledged a write that was sent after it. Probes are 50 ms apart, which is the resolution.

| Fault on one node | Cases | Median | Worst |
| --- | --- | --- | --- |
| Killed | 4 | 67 ms | 68 ms |
| Power lost | 2 | 635 ms | 635 ms |
| Paused | 5 | 656 ms | 680 ms |
| Isolated | 7 | 700 ms | 798 ms |
| Cannot send | 3 | 615 ms | 630 ms |
| Cannot receive | 8 | 661 ms | 744 ms |
| One link cut | 3 | 50 ms | 94 ms |
| Delayed by 5 to 250 ms | 6 | 124 ms | 711 ms |
| Runs a tenth of the time | 10 | 297 ms | 544 ms |
| Disk nearly full | 3 | 59 ms | 77 ms |
| Killed and lost for good | 3 | 43 ms | 89 ms |
| The same, for its whole zone | 3 | 57 ms | 60 ms |

## The simulation

These seeds ran at `e9fe345`, on 8 AMD EPYC cores, in about 12 minutes together. None had a violation. Each had 120 s of real time.

| Run | Seeds | Changes | Rollbacks | Took over 20 s |
| --- | --- | --- | --- | --- |
| `internal/verify/sim/run.sh 11400001 11400300` | 300 | 234,159 | 1,923 | 0 |
| `MOVING=1`, `11402001 11402050` | 50 | 177,274 | 1,408 | 10 |
| `ARCHIVE=1`, `11403001 11403100` | 100 | 104,613 | 850 | 0 |
| `HEALING=1`, `11404001 11404120` | 120 | 89,691 | 680 | 0 |
| `SPLITTING=1`, `11405001 11405120` | 120 | 329,164 | 2,719 | 8 |

The script gives a seed only 20 s, so it reports seeds like those of the last column as `SIGQUIT`, with no hang. The longest seen took 103 s.

At `1502c17`, 352 more seeds of all five kinds, from 11500001, had no violation. At `11fec44`, `scripts/planted.sh` caught all eleven bugs.

## The long runs of release 0.2.0, in short

No run of the fault suite gave a wrong answer.

| Build | Where | Faults | Violations |
| --- | --- | --- | --- |
| `1502c17` | One 8-core AMD EPYC virtual machine | 122 | None |
| `e9fe345` | The same, also with splits, an archive and restores | 369 | `recovers`, once, at [its limit](../docs/promises.md#availability): two nodes of five restarted, and waited for a third clock |
| `54c22cb` | Five 2-core machines, with power losses and clock steps | 51 episodes | `recovers`, once: an audit was too slow through a machine that lost half its CPU to its host |

In the last two, writes resumed within a second in the timed failovers. On machines as small as the last, expect background work beside any load to run near its reserves.

At `1502c17`, 352 seeds of all five kinds, from 11500001, had no violation. At `11fec44`, `scripts/planted.sh` caught all eleven bugs.

## What the suite has caught

[The journal](#) has each long run, with its command, seed and violations. On 2-core machines, expect background work beside any load to run near its reserves.

- Rounds with `--transactions` and up to 14 kills caught eight of ten bugs in `scripts/planted` that concern transactions, lookups and repairs. They missed `repair-adds-conflicts` and `repair-forgets-reads`, which need a repair that takes in a second record. Those have a scenario in the simulation, and a run of the workload with no faults in which every repair does so.
- Power losses caught a build that never synced its log, but **not** one that syncs just after it acknowledges. Only the simulation shows that the sync comes first.
