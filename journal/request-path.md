# The request path, step by step

## Problem

`standard` holds its gates at 65,000 changes a second on six cores, at 77 µs a change. The roofline is 11 µs, and the aim is 100,000 a second.
[main-job.md](main-job.md) ended with a flat profile. The plan was to remove its largest items one by one, from the socket to the log.

**The aim was not reached.** The steps below save about 3% where a profile can show it. Other changes of the same round add at least as much, so the rate is the release's, and a change still
costs 6.5 to 7 times the roofline. The one large gain that was found, 25%, lies in the number of Go processors, and breaks the staff's gate.

## Where it ended

A quiet 32-core machine ran the release (2c32cb6, with today's drill) and this code at the same time, each with six cores for its nodes and both on one disk. These are screening
runs: 600,000 records, 18 s, no check of answers, one run a row. "This code" is all of main at the time, with the live state, the index of reads and the archive, and the release's scheduler.

| Offered | | Changes a second | µs a change | Staff saves' p50, ms | Their p99 |
| --- | --- | --- | --- | --- | --- |
| 55,000 | Release | 54,471 | 89.8 | 4.6 | 17 |
| | This code | 54,654 | 87.5 | 4.7 | 15 |
| 110,000, profiled | Release | 71,983 | 76.9 | 7.9 | 29 |
| | This code | 72,808 | 76.1 | 7.8 | 90 |
| 110,000, on the other cores | Release | 76,912 | 71.6 | 7.2 | 26 |
| | This code | 78,422 | 71.4 | 7.5 | 23 |

Before the last step, three such pairs gave 59,544, 65,300 and 67,906 against the release's 60,938 and 68,143 (the third had no release beside it). The p99 of 90 ms is unexplained.

`desk`, with 100,000 records, was past its capacity at every rate that we offered. So these are peaks, in saves a second, far outside the staff's gate.

| Interface | Offered | Release | This code |
| --- | --- | --- | --- |
| Stock gRPC stubs | 2,500; 4,500 | 2,140; 2,351 | 2,199; 2,175 |
| HTTP | 2,500; 4,500 | 2,091; 2,053 | 2,186; cut off at our limit of 50 s |
| The Go client | 4,500 | 4,281 | 4,296 |

## Each step by itself

The rate could not tell steps this small apart. So each is given by its part of the profiled pair above, in hundredths of this code's time. The two profiles are scaled to equal time in
hashing, compression and JSON scanning, which no step touched. Parts that no step touched differ by up to 0.4.

| Step | Part of the profile | Release | Now |
| --- | --- | --- | --- |
| A batch hashes each key once, and fetches heads, slots, entries and the next value ahead (`store/batch.go`) | Reading and prefetching | 11.2 | 9.8 |
| One sync a beat (`replica/gather.go`). The release made about 1.7 | The log | 5.1 | 4.1 |
| A request is decoded from one copy (`grpcapi/decode.go`): 176 allocations for 170 writes, not 1,202. The check for unknown fields uses tables | Decoding | 3.2 | 2.6 |
| A batch's values go to gRPC where they lie (`grpcapi/pieces.go`) | Encoding replies | 2.9 | 2.2 |
| | gRPC's writer | 8.1 | 9.7 |
| Whoever flushes a link writes to its socket (`peer/output.go`). Raft's messages are encoded without reflection, and the next append carries the news of a commit | Links and the loop | 11.3 | 12.0 |
| | Go's scheduler and its monitor | 5.8 | 5.3 |
| A person's call runs all its groups on one goroutine (`route/steps.go`), with no maps and no timer of its own | Service and routing | 6.6 | 8.7 |
| Not ours: the index of reads, and whatever else has no part above | The rest | 1.6 | 4.2 |

The first three are gains. The others have shown none against the release:

- **Pieces.** Just before that step, encoding and the writer were 3.1 and 9.2. Together they fell by 0.4, which is within the noise. The copy that is left meets colder memory.
- **Links.** The cost is mostly the system call, whoever makes it. The same round added the watch for silence to the reader.
- **Service and routing** now include the memory reservations, receipts and second rounds of `GetMany`, which the release lacks. So that cost has not been won back in its own place.

Passing people's calls on over one stream (`route/brief.go`) matters only to `desk`. On a busy machine, in one run each, calls between nodes fell from 18.4% of its profile to 15.0%, and the peak went from 858 to 982.
Reusing 128 goroutines for gRPC's calls left stack growth at 5.3%, from 5.5%. Past capacity, far more calls than that are in flight.

## What would gain more

The quiet machine, 110,000 offered, one run each, before the last step:

| Variant | Changes a second | µs a change | Staff p99, ms |
| --- | --- | --- | --- |
| As it is | 65,300; 67,906 | 84.6; 80.5 | 31; 49 |
| No gathering for the sync | 66,952 | 82.3 | 31 |
| 4 ms beats, and no gathering | 73,015 | 74.2 | 75 |
| One spare Go processor, not four | 84,030 | 65.4 | 160 |

We take the last to mean that with few processors, work waits inside Go and comes in larger batches, and that people wait in the same queue. So the next steps are, in order:

1. Put people first inside the process, so that a node needs no spare processors. This is the prototype's gain from B to C, and nothing here touched it.
2. A leaner stream for the Go client. gRPC's reader, writer and encoding are 14% of the profile, of which the kernel's copies would remain. It was not built: `Config.DialOptions` promises that
   interceptors and dialers see every connection, and the drill, the simulation and the fault suite all use them. [transports.md](transports.md) replaced the server instead.
3. Compress a block once, not on three replicas (3.3% in all), and keep a head's last revision beside its cached value (1.7%).
4. In `desk`, the public transports are over 40% of the time, and the handlers 10%. Twice the release's rate needs work there, not behind them.

## Wrong guesses, and traps in measuring

- **That a cost taken from each request would show as CPU saved.** The client sends more and smaller requests as replies get quicker, and at a fixed rate our busy cores stayed 87% full whatever we changed.
- **That Go's monitor thread took 6%.** That came from `perf record -p`, which makes every switch dearer in a virtual machine. Recording whole cores gave 1%.
- **That page faults took 6 to 12%.** Only in a young process, whose heap is still growing. With twice the records loaded first, they took 1%.
- **That the sync need wait only for other leaders' entries.** Nodes' beats differ by their doubt of the time, so the last node's own entries came just after its sync. The simulation showed 1.8 syncs a beat.
  It had no case that was known to be busy enough for beats, and now has two.
- `O_DIRECT` with `O_DSYNC` took 147 µs of CPU for a 64 KB write, against 197 for a write and `fdatasync`, and 274 in a growing file, on a busy machine. That is about 1% of a node. Not built.

## After the new scheduler, servers and cached edits

[scheduler](scheduler.md), [transports](transports.md), [witnesses](witnesses.md) and [work-for-a-change](work-for-a-change.md) each have their own gain. Together, **they have not raised the rate at which every gate holds.**
These are all the full runs of `recant drill --profile standard --rate N --server-cores 0-5`, in turn with the release on a 32-core machine that ran nothing else. Each table is one machine. No answer was wrong. PostgreSQL was not run beside them.

| 75,000 offered | The release | `e9fe345` |
| --- | --- | --- |
| Every gate held | no; no; yes | no; yes; no |
| Changes a second | 72,937; 74,335; 74,496 | 71,943; 75,577; 70,185 |
| Dropped | 14,000; 0; 0 | 56,000; 0; 95,500 |
| Staff saves' p99, ms | 25.4; 19.6; 19.3 | 18.3; 18.7; 18.0 |
| First page's p99, ms | 61; 50; 42 | 26; 31; 26 |
| First undo, s | 4.6; 4.0; 4.3 | 1.6; 2.1; 1.8 |
| Undos in the run | 5; 5; 5 | 9; 7; 9 |
| Export, rows a second | 13,943; 13,554; 15,040 | 27,746; 26,074; 25,878 |
| Servers' µs a change | 74; 72; 72 | 69; 68; 73 |

| 85,000 offered | The release | `00a3876` |
| --- | --- | --- |
| Wait for the host, s | 223; 3; 19 | 29; 1; 0 |
| Changes a second. All dropped work | 42,647; 71,719; 67,169 | 69,570; 83,918; 77,021 |
| Staff saves' p99, ms | 584; 28; 28 | 58; 17; 21 |
| Servers' µs a change | 112; 76; 80 | 70; 61; 71 |

| An earlier pair | The release | `93de160` |
| --- | --- | --- |
| Offered | 65,000; 65,000; 75,000 | 90,000; 110,000; 130,000 |
| Changes a second | 65,171; 65,037; 76,112, with every gate | 83,140; 78,480; 90,917 |
| Staff saves' p99, ms | 19; 15; 17 | 248; 246; 19 |
| Export, rows a second | 13,464; 16,547; 15,546 | 51,871; 37,974; 38,867 |

The waits of 250 ms did not come again in six runs, after the heap's huge pages were limited and `sync` was run before each. Which of the two cured them is not known.

**Where the saving seems to have gone.** The drill fills a quarter of the run with undos, so an undo that is twice as quick is run nearly twice as often. Undos have reserves and jobs have none, and jobs were seen to fall to half their rate in them.
The undo runs at 2.8 to 3.7 times its gate and the export at 3.5 to 3.9 times, while jobs' work is dropped. The release is at 1.1 to 1.5 and 1.8 to 2.0. Next, in order:

1. Let an undo go no faster than a part of the writes' own rate while batches are backing up. Lowering its reserve from 16% to 10% left it about as quick, so find which class its time comes from.
2. The same for exports. Their reserve of 4.5% is meant for the gate at 150,000 a second.
3. Beats, links and the log have not been touched. Nor have compressing a block once, or a profile-guided build.
