# Runs of single parts, up to release 0.2.0

## Rollbacks

These undos, each a plan, its start and its whole conflict list, ran beside the [drill](../docs/drill.md)'s traffic at 30,000 changes a second. Each node had two cores of its own virtual machine, with 12 GiB,
and a round trip took 2 to 3 ms. They are single runs, and the staff's gates were missed in all. [The journal](groups-trace.md#the-targets) has the commands.

| Damage | History | Nodes | Seconds |
| --- | --- | --- | --- |
| 30,000 bad changes, and 6,000 conflicts | 83 million changes since | 3 | 1.4 to 1.9 |
| 280,000 bad changes, and 91,000 conflicts | 100 million | 3 | 20.6 |
| The same | 100 million | 12 | 15.6 |
| A chain of 1,000 hops | 83 million since | 3 | 11.5 |
| 200,000 bad changes, and 2.1 million conflicts | 50 million | 3 | 70. The traffic fell by half |
| 2 million bad changes, and 20.5 million conflicts | 50 million | 3 | 638. The traffic fell by about nine tenths until the list was read |

The figures below are older. They were measured at `2823f66`, with the data in memory. Each benchmark had six cores of [a 32-core machine](../docs/performance.md#method), beside up to three of the others. Three nodes
and the client run in one process, with a 32 MiB cache each. CPU time covers them all. [runs-main-job.md](runs-main-job.md) has the
undo beside the drill's traffic, where it is slower because its budget shrinks to protect writes.

An undo includes reading the whole conflict list, and has no other traffic beside it. The export is of one job's edits to the
drill's records, in order, through the Go client, with values of 3.4 KB on average.

| Benchmark | Three runs, s | Worst rate | CPU for each |
| --- | --- | --- | --- |
| Undo 300,000 targets | 1.2; 1.4; 1.2 | 220,000 targets/s | 15 to 17 µs |
| Undo 3 million targets | 15.5; 14.9; 15.0 | 194,000 targets/s | 25 to 26 µs |
| Export 300,000 changes | 2.1; 1.5; 1.4 | 145,000 rows/s | 21 µs |
| Export 3 million changes | 22.4; 16.2; 30.8 | 97,000 rows/s | 26 µs |

```sh
GOMAXPROCS=6 taskset -c 0-5 go test ./internal/rollback -run '^$' -bench Undo -benchtime 1x -count 3
GOMAXPROCS=6 taskset -c 0-5 go test ./internal/audit -run '^$' -bench Export -benchtime 3x
```

Resolving runs beside 30,000 writes a second. Records are 500 bytes, and every conflict can be merged.

| Step, with 600,000 conflicts | Three runs, s |
| --- | --- |
| The conflict indexes are filed, after `complete` | 1.3; 1.4; 1.4 |
| Group by kind | 0.13; 0.09; 0.12 |
| Group by actors and fields, the first time | 1.6; 1.6; 1.8 |
| The same again, as of a later moment | 0.36; 0.37; 0.43 |
| The first page, filtered by actor | 0.04; 0.04; 0.03 |
| Merge them all | 4.0; 3.9; 3.6 |

At `3e2b5ba`, the mark added 20 ns to a read in a group with no open conflict, and 54 ns to a read of an unmarked key in one with a million.

```sh
GOMAXPROCS=6 go test ./internal/rollback -run '^$' -bench 'Resolve/600000$' -benchtime 1x
go test ./internal/conflict/marks -run '^$' -bench UnmarkedRead
```

## Storage

```sh
go test ./internal/store -run '^$' -bench Mix -benchtime 640000x
go test ./internal/store -run '^$' -bench Reads
```

One group takes the drill's records and edits, without request digests: 20,000 keys, changes 17 to 48
of each, and a 10 MiB cache over files in the page cache. The machine is a 32-core AMD EPYC virtual
machine that was busy with other work. Byte counts repeat exactly; the times are from one run.

| For each change | Bytes |
| --- | --- |
| Revisions and deltas | 111 |
| Whole values | 40 |
| Change records | 16 |
| Rows, indexes included | 2 |
| **On disk** | **169** |
| In the Raft log | 385 |

A write with an idempotency key adds a 12-byte digest, and [most such writes](../docs/architecture.md#retries) a row of 24 bytes and their key, for 10 to 20 minutes.

| Operation | Time |
| --- | --- |
| Read the old value for an edit, among its neighbours | 13 µs; 2.5 with everything cached |
| Encode a change, on the leader | 2.6 µs |
| Apply a change, on each replica | 2.0 µs, and 2.8 in checkpoints, which rest for most of that |
| Read a random key's newest value, or a past one | 32 µs; 79 µs |
| Scan change records | 0.32 µs each |
| Ask the index about an actor with no changes | 8 µs |
| Look for a missing suspension, or in an empty table of retries | 22 ns; 69 ns |
| Scrub | 197 MB/s |

`-bench Cold -benchtime 1x` counts what a leader would ask of a disk with no page cache. It takes about ten minutes. Its records are first edited in no order. Then each
change by a job comes with 0.6 reads of random keys.

| Versions of each key | Reads for a cold value | The same, with no live state | Reads for a change | Bytes written for a change, without the log |
| --- | --- | --- | --- | --- |
| 1 | 1.0 | 1.0 | 0.7 | 2,600 |
| 15 | 1.0 | 3.4 | 1.1 | 3,500 |
| 200 | 1.0 | 4.1 | 1.1 | 3,600 |

`-bench RandomKeys -benchtime 4000000x` puts 4 million new random keys in 12 groups, the worst case for
the heads. A change takes 19 µs to encode, apply and checkpoint, the slowest checkpoint 4.8 s with its rests, and opening the store 30 ms.

[runs-main-job.md](runs-main-job.md) has the drill's `large` profile, where the data is over four times the memory, and the restart after it.
A restart reads each column's open segment and the end of the log, and checks the sizes of its newest 64. It looks for missing older ones once the node is serving.

### The index

```sh
go test ./internal/store -run '^$' -bench 'Index|SharedReads'
go test ./internal/audit -run '^$' -bench LongHistory -benchtime 3x -changes 100000000
```

These ran on three cores of the same machine, which other work was using too, with the files in memory and the smallest values. Changes declare
0.53 reads on average, and come from 40,000 staff and 600 jobs.

| One group's changes | 170,000 | 1.7 million | 17 million |
| --- | --- | --- | --- |
| Building and merging, CPU for each change | 0.40 µs | 0.52 µs | 0.48 µs |
| Bytes for each change | 2.1 | 2.8 | 3.1 |
| Finding one version's one reader | 0.11 ms | 0.14 ms | 0.15 ms |
| Finding the readers of 5,000 scattered versions | 23 ms | 84 ms | 182 ms |
| Reading all the change records instead | 20 ms | 197 ms | 3.6 s |

| Three idle nodes and six groups: time, and CPU of all nodes and the client | 10 million changes | 100 million |
| --- | --- | --- |
| An audit of a prefix with 2,111 keys and 3,333 changes | 0.21 s; 0.31 s | 0.28 s; 0.45 s |
| With 20,000 keys and 30,000 changes | 4.8 s; 5.7 s | 3.4 s; 5.5 s |
| A summary by actor and hour | 1.6 s; 1.4 s | 4.1 s; 3.6 s |

| 83 writes to one group that share their reads: bytes for each | 5 reads | 50 | 1,000 |
| --- | --- | --- | --- |
| In the Raft log | 47 | 59 | 312 |
| In change records on the disk | 5 | 14 | 189 |

## Backups

Three nodes ran `recant drill --duration 40s --groups 12`, at 4,500 changes a second, on one 32-core virtual machine that was overloaded with other work. The place was
a folder on the same disk. Times are whole commands.

| | |
| --- | --- |
| 32 backups, one second apart, each of up to 13,000 new changes, with a node killed and restarted | 0.26 to 0.59 s each |
| A first backup of all 260,053 changes | 1.7 s, 67 MiB |
| `backup check` | 0.5 s |

The effect of a backup on the latency of writes has not been measured on a quiet machine.

These restores are of what `recant drill --profile standard --keep` leaves with 200,000 and 600,000 records, a quarter of them bad, from 6 groups to three nodes. They had nine
cores of the same busy machine, and all files were in memory, so syncs were free. Each figure is the range of three runs.

| | 0.9 million changes | 2.6 million |
| --- | --- | --- |
| A whole restore into 6 groups | 4.3 to 4.8 s | 10.4 to 12.1 s |
| Into 48 | 4.1 to 4.5 s | 10.2 to 11.3 s |
| Into 512 | 4.6 to 6.2 s | 11.0 to 12.3 s |
| The most memory in any of those | 1.9 GB | 3.0 GB |
| `--prepare`, into 48 | 3.4 to 4.0 s | 8.0 to 8.1 s |
| Then the rest, with 10,000 more changes, until the nodes were ready | 1.5 to 1.9 s | 3.2 to 5.0 s |
| `verify` of an old checkpoint, in 48 groups | 3.0 to 3.5 s | 7.2 to 7.9 s |

## The console

With 1,000,000 conflicts, on three nodes in one process. The machine was a 32-core AMD EPYC with a load average of 60 to 90 from other work.
Each time runs from the key press to the text on the page.

```sh
go test ./internal/api/console -run '^$' -bench LargeIncident -benchtime 1x -timeout 30m
```

| Step | Two runs |
| --- | --- |
| The first page of an audit | 0.3 s, 0.2 s |
| The next conflict, with its values | 0.14 s, 0.12 s |
| The next 100 conflicts. The page has under 600 elements | 0.13 s, 0.17 s |
| A plan, with its samples | 23 s, 46 s |
| The rest of the rollback, after a node is killed | 16 s, 62 s |
| Grouping them all, just after that node returns | 21 s, 36 s |
| Opening the group, with its count | 0.7 s, 23 s |
| A dry run of merging them all | 10 s, 13 s |
| The merge, while another node is killed | 24 s, 24 s |

The long waits are for the nodes, which read every conflict to count them. The page says so and stays usable meanwhile.

## Imports

Rows a second for 50,000 records of about 500 bytes, with the cluster in the same process on three cores of a busy AMD EPYC machine. Each is the mean of
two runs of `go test ./internal/tools/importer -run '^$' -bench Import -benchtime 6x`, which differed by up to a third.

| | Go client, with no check | JSON Lines | CSV |
| --- | --- | --- | --- |
| New records | 64,000 | 40,000 | 28,000 |
| `--overwrite` | 35,000 | 23,000 | 19,000 |
