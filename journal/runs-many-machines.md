# Runs on many machines

[The sizing guide](../docs/sizing.md) rests on these. The last two sections ran mostly on one machine.

## Measurements

These ran on AMD EPYC virtual machines with 4 GiB of memory a core, in three nominal zones, with TLS on every connection and the clients on
machines of their own. **Traffic ran through tunnels on the nodes' own cores**, with round trips of up to 2 ms when idle, so a packet cost far
more than on a real network. Processors vary by up to a factor of two between such machines, and the hosts were shared. Their clocks were not
synchronized, and drifted as far as some 50 ms apart. The build was `9459d1c` unless stated. Each client machine had 8 cores, and ran one part of the drill:

```sh
recant drill --addr HOST:7401 --profile large --part I/N --lead LEAD:7900 --json OPTIONS
```

| Goal | Result |
| --- | --- |
| The bad day at 150,000 changes a second, with no wrong answer and the undo within 120 s | Met: 33 s |
| Its gates hold outside the failover | Missed for the staff: saves 84 ms and reads 35 ms, against 25. The others held |
| That cluster holds 300,000 a second | The rate was carried for 40 s, and 450,000 for 20 s. The gates for saves and the export were missed |
| A core does 80% as much among 48 machines as among 6 | Met narrowly: 81% and 85% |
| Doubling a loaded cluster at most doubles the staff's p99 | Not shown: 0.8 to 2.5 times for saves, on hosts so busy that the usual p99 was 69 ms or more |
| About 1,000 machines form, run the drill and lose some | Done with 991, on an older build, with no wrong answer. It was slow |

### The bad day

Two runs on 30 servers of 8 cores, with `--cache 8GiB`, 512 shards in 128 groups, and 8 clients. The options were `--records 100000000 --bad-changes 3000000
--rate 150000 --duration 150s --job-sessions 64`. One node's clock was 500 ms ahead. The build was `acc5625` with a first form of `c060c77`, whose
[pulls](time.md#the-pull-which-this-replaces) faded more slowly.

Another node lost power 5 s into the undo, and was started 5 s later. In the main run it led 16 shards. It lost what it had not synced of its log, its rows
and three groups' history; for want of room, its other ten groups' history lay on a disk that kept its power. In the other run that node's disk had filled during the load, so
it led nothing, its groups ran on two replicas, and **there was no failover**.

| | Gate | Main run | Without a failover |
| --- | --- | --- | --- |
| Wrong answers, in 126 million changes, 144 million reads and 128 million audit rows | 0 | 0 | 0 |
| Changes a second | nothing dropped | 150,440, none dropped | 150,316, none dropped |
| The undo, with its list of 963,000 or 961,000 conflicts | 60 s, or 120 s with a failover | 33 s | 22 s |
| Staff saves, median | | 5.3 ms | 5.1 ms |
| Staff saves, p99 in the worst 10 s | 25 ms | 45 ms before the failover, 602 ms with it, 84 ms after | 42 ms |
| Staff reads, the same | 25 ms | 35 ms | 14 ms |
| First audit pages within 100 ms | 99% | 99.0% outside the failover; a p99 of 130 ms with it | 96.5%; a p99 of 303 ms |
| Export, rows a second | 15,044; 15,032 | 15,074 | 15,162 |
| Disk for a change, reverts counted as changes | 300 bytes | 153 | 167 |
| The node processes' CPU | | 369 µs a change, or 56 of the 240 cores | 357 µs |
| Loading the records | | 126 s | 142 s |

The failover is taken as the three seconds from the power loss. The misses were not profiled, but they fell in these stretches:

| Run | Stretch | Saves' worst p99 | Seen at the time |
| --- | --- | --- | --- |
| Main | The first 35 s | 45 ms | One server's host withheld 1.4 to 2.5 of its 8 cores |
| | From then to the power loss | 25.4 ms | It withheld 1 to 1.3, and another's up to 2 |
| | The rest of the undo | 84 ms | The restarted node was catching up, and about a core was still withheld |
| | The last 42 s | 18 ms | Under one core was withheld from either |
| Without a failover | The first 12 s | 42 ms | The load had just ended. Most of the slow audit pages fell here too |
| | The rest, with the undo | 19 ms | |

### Higher rates

Single runs on the same machines and build, each on 3 to 6 million new records, with 300,000 or 400,000 bad changes. None had a wrong answer.
The limit was not found: 450,000 was the most offered.

| Offered | The cluster | Seconds | Changes a second | Dropped | Saves, median and worst p99, ms | Reads, worst p99, ms | First page, p99, ms | Export, rows a second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 300,000 | After the bad day | 40 | 298,115 | 0 | 6.9; 61 | 22 | 74 | 13,512 |
| 450,000 | After that | 20 | 450,967 | 0 | 21; 253 | 43 | 97 | 8,900 |
| 300,000 | Just made, on disks just emptied | 25 | 255,045 | 1.6 million | 227; 1,488 | 474 | 1,104 | 4,560 |

The last run made about 200,000 a second for 18 s, then cleared its backlog at over 500,000. The cause was not found.

### From 6 machines to 48

The same 48 servers of 4 cores and 16 clients ran as eight clusters of 6, all at once, and then as one; then both again. The options were `--peak --duration 20s
--job-sessions 64`, with 500,000 records and 10,000 bad changes for each client. No run had a wrong answer.

| Servers | Changes a second in all | For each core | Against 8 × 6 | The node processes' CPU for a change, µs |
| --- | --- | --- | --- | --- |
| 8 × 6 | 667,876 | 3,479 | | 93 to 113 |
| 48 | 539,805 | 2,811 | 81% | 151 |
| 8 × 6 | 671,247 | 3,496 | | 93 to 166 |
| 48 | 567,959 | 2,958 | 85% | 145 |

The clusters of 6 ranged from 44,000 to 102,000 a second. Against the fastest, 48 machines reach 66 to 70%. Both sizes
left some cores idle, and each small cluster had its own auditors and export.

A change still costs about 40% more CPU among 48, where a job's 500 keys reach each node as ten. Fewer client processes gather more calls into a request, so share one client in each
program. Servers with fewer cores were not measured on that build.

At 50,000 changes a second, the 48 gave the staff's saves a median of 5.2 ms and a p99 of 12 ms, and first audit pages a p99 of 65 ms, in one run of 15 s.

### Doubling under load

Six four-core servers with 24 groups, and two clients, ran `--records 1000000 --bad-changes 10000 --duration 62s` (70 s in the first run). After 31 to 34 s, six more nodes
joined at once, and about 2.5 GB moved. "Usual" is the median p99 over the 10 s windows before that, and "worst" is the highest until the last move ended.
The build was `017ce58` with `92efce3`, `5e22567` and `323be2d`. No run had a wrong answer or dropped work.

| Changes a second | Seconds to rebalance | Saves: usual, ms | Worst, ms | Ratio | Reads: usual, ms | Worst, ms | Ratio | Most cores that a host withheld |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 30,000 | 19 | 803 | 1,347 | 1.7 | 121 | 253 | 2.1 | 4.8, from a client |
| 30,000 | 21 | 109 | 269 | 2.5 | 29 | 49 | 1.7 | 1.9, from a client |
| 30,000 | 24 | 277 | 227 | 0.8 | 68 | 54 | 0.8 | 1.3, from a client |
| 15,000 | 18 | 69 | 97 | 1.4 | 25 | 32 | 1.3 | 1.2, from a client |
| 15,000 | 20 | 72 | 123 | 1.7 | 26 | 31 | 1.2 | 0.8, from a server |

**Four of the five ratios for saves are under 2, but they do not show that the goal is met.** The hosts were busy, and a high usual p99 flatters the ratio.
On quiet hosts the usual p99 at 30,000 a second was 14 to 17 ms, and that build has not run on such hosts. [The journal](scale.md#why-doubling-slows-saves) has every run, and the comparison with older builds.

**The saves' p99 magnifies a small delay to reads.** A person in the drill makes ten reads in a row, and the save is timed from 100 ms after the first was due. With round trips of 2 to 3 ms
between these machines a read takes 8 to 9 ms on average, so with 2 ms more, ten no longer fit.

A move's copy [keeps few bytes in flight](../docs/cluster.md#placement). The p99 of round trips between old and new machines was 8 to 9 ms before the join, and 10 to 12 ms during the moves.
Their traffic goes through tunnels, so a real network may differ. Add nodes outside the busiest hours.

### 200 and 991 machines

One run of each, at 10,000 changes a second on 500,000 records, with 1,024 shards. The 200 had one core each. Of the 991, 831 had one
core and the rest two to eight; 80 of those were also busy with another drill's final check. **The build was an older one**, `8cffe39` with `7e2ba5a`'s change.

| | 200 machines, 200 groups | 991 machines, 1,024 groups |
| --- | --- | --- |
| From the first process's start | Every replica healthy within 5 s | Every node serving within 4 s |
| Idle, the median node | 4.4% of a core, 50 MiB | 5.6%, 58 MiB |
| Idle, the control group's leader | 6.4%, 73 MiB | 20%, 152 MiB |
| Open files and connections after the drill, the median node | 66 | 152 |
| The same, on the few that call or hear from every node | 260 | 1,130 |
| Wrong answers | 0 | 0 |
| Changes a second | 9,950 | 9,930 before the undo; 7,958 over the run, with 277,000 dropped |
| Staff saves, median and worst p99 | 17 ms; 194 ms | 412 ms; 3.8 s |
| First audit page, p99 | 0.6 s | 6.6 s. Before the undo, 70% took over 100 ms |
| The undo | 50,000 changes in 3.3 s | 100,000 in 92 s |
| Machines lost | None | Five in the undo, one of them the control group's leader |

With `--replace-after 30s`, each lost machine's replicas had been rebuilt within 45 s. The few nodes with a connection to every other are
the control group's leader, the leader of the sign-in policy's shard, a rollback's driver, and any that was asked for the status.

At 991 machines those are the weak points. On one core, a thousand handshakes at once do not finish in time. The rollback's driver could not
reach healthy nodes at first, and its work passed to another replica. For the same reason `recant cluster status` called up to 62% of the nodes down, although all were up.
It now asks 64 at a time. One node there, with a trial of that change, found all the live ones in 9 s.

## Groups

Groups [split as the cluster grows](../docs/cluster.md#groups-split-as-the-cluster-grows), so each node leads about two. More than that cost CPU:

| Groups led by each node | Servers' CPU for a change, µs | Staff saves, median, ms | Disk for a client's change, bytes |
| --- | --- | --- | --- |
| 2 (the default) | 155 | 4.0 | 134 |
| 8 | 182 | 3.7 | 136 |
| 32 | 200 | 4.5 | 142 |
| 171 | 259 | 38 | 168 |

So up to 32 for each node cost under a third more. An idle node used 6 to 7% of a core with up to 192 groups and 11% with 512, and about
125 KiB for each. These are single runs of three nodes on six cores of one AMD EPYC machine, at `14376bc`:

```sh
recant drill --profile large --records 200000 --bad-changes 20000 --duration 12s --rate 20000 --exports 0 --groups 24 --server-cores 14-19
```

While a group is split, calls to its shards wait. In one run, a default cluster of 3 two-core machines was grown to 24 under 5,000 changes a second, with 400,000 records and
rollbacks running. Its 6 groups were 48 after 40 seconds. A replica took 0.2 to 1.4 s to finish its heirs, and 0.5 s at the median, so the staff's slowest 1% of saves took a second. 33 requests were refused as `overloaded`.
[The journal](splitting.md#how-long-callers-wait) has the rest.

## Healing

After a year at 50,000 changes a second, a group holds 560 GB, and a new replica [votes before it has that](../docs/cluster.md#healing). Under load, each
new four-core node took in about 20 MB a second [while its cluster doubled](#doubling-under-load). At that pace one group takes 8 hours to be whole, and its old history has two copies
meanwhile. Use [an archive](../docs/archive.md) or `--replicas 5` if that is too long.

`scripts/time_healing.py` empties or kills one of three local nodes. These had 100,000 of the drill's records, no load, 12 cores of a busy AMD EPYC machine and one disk:

| Versions of each record | Stored on a node | Votes after | Whole after | After a kill, follows in |
| --- | --- | --- | --- | --- |
| 10 | 304 MB | 0.64 to 0.79 s | 0.8 to 1.0 s | 0.2 to 0.3 s |
| 100 | 2,009 MB | 0.60 to 0.75 s | 3.9 to 4.4 s | 0.2 s |

With the drill overloading six cores, an emptied node voted after 3 to 5 s, and a killed one followed after 1.8 to 3.0 s.
