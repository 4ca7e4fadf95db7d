# The speed of the main job

## Problem

The goal is 12,500 changes a second for each server core with every gate held: 75,000 on six cores, or 80 µs a
change over three replicas. The first whole system (`baseline`, 8058520) was right, but the first standard run at
50,000/s, on a busy machine a few commits earlier, dropped work, and staff waited 900 ms.

Two kinds of figure appear here. **Busy** ones come from a machine at a load average of 30 to 85, one run each; only
their profiles' proportions mean much. **Quiet** ones come from a 32-core machine that ran nothing else. Screening runs
on it were 18 to 25 s long and skipped the drill's final check of answers; the figures in `docs/performance.md` did not.

## 1. Whole values, cached in huge pages

A busy profile had 32% of the servers' time in building values from history: decompressing copies (9%) and
searching cached blocks (9%), mostly waiting for memory. Each change reads 1.9 values and its write reads one more.

| Option | Result |
| --- | --- |
| Cache blocks only (`baseline`) | 116 µs a change, busy |
| Also cache each key's newest value, whole; all caches in huge pages outside the heap | 106 µs, busy. Reading values fell from about 36% of the profile to under 10% |
| Keep values compressed in the cache, and send them so | Not built. It would hold 2.3 times as many keys, but the leader needs the whole value to patch it |

A plain ring was the first idea. Arithmetic killed it: every write would append 3.4 KB, and dead versions would
push out about a third of the live ones. Entries have slack and are overwritten in place.

The trap is that the leader caches a value before its version is committed, and an uncommitted version can be given
out again with other content. Entries therefore name their writer, and only the writer of the applied term is believed.

This gain needs memory: the default cache grew from 512 MiB to as much as 4 GiB, which holds the standard profile's
records, as PostgreSQL's 8 GB does. It says nothing about data that is larger than memory.

In the same commit, a patch stopped searching short fields for text in common with their old value. That search was 5% of
all time, and disk a change stayed near 140 bytes.

## 2. Beats

The profile was then flat, with a third of it in the kernel: wake-ups, small writes and syncs. A busy node now starts
proposals and probes only every 2 ms, on the agreed time. Quiet, 70,000/s, three runs each:

| | CPU µs a change | Staff median, ms | Staff worst p99, ms | Export rows/s |
| --- | --- | --- | --- | --- |
| No beats | 78.7, 78.3, 77.9 | 34, 13, 10 | 294, 335, 206 | 10,000 to 21,000 |
| 2 ms | 76.5, 75.1, 75.2 | 10, 9, 10 | 210, 156, 212 | 25,000 to 27,000 |

The guess was 15 µs or more saved. It was 3, because the budget gave whatever was freed to the export. CPU a change is a
poor measure while an unlimited export runs. Other beat lengths were not compared on a quiet machine.

## 3. The tail: who waits for whom

Throughput was now near the goal and the staff's p99 was eight times its gate. Three changes went in together, so their
shares are unknown: batches take turns at a gate; Pebble's table writes rest between bursts; and the background share
follows the round trips of the leaders' probes. (A timer's lateness, the first signal, misses the worst case: Go runs
timers while it is too busy to look at the network.) That commit, 0d07510, still gave 160 ms at 60,000/s.

The rest was scheduling. Quiet, one run each, three nodes sharing six cores:

| Rate | Kernel slice | Go processors | Groups | Staff worst p99, ms |
| --- | --- | --- | --- | --- |
| 60,000 | default | 3 | 12 | 160 |
| 60,000 | default | 2, one batch at a time | 12 | 111 |
| 60,000 | default | 5 | 12 | 239 (three undos) |
| 60,000 | 300 µs | 3 | 12 | 125 |
| 60,000 | 300 µs | 3 | 6 | 42 |
| 60,000 | 300 µs | 5 | 12 | 23 |
| 70,000 | 300 µs | 6 | 12 | 119 |
| 70,000 | 100 µs | 6 | 12 | 60 |
| 70,000 | 100 µs | 8 | 12 | 66 |
| 70,000 | 300 µs | 6 | 6 | 23 |
| 70,000 | 100 µs | 6 | 6 | 41 |
| 70,000 | 300 µs | 6, one batch at a time | 6 | 56 |

Neither spare processors nor short slices did much alone. Together, a person's request gets a thread at once and that
thread gets a core within a fraction of a millisecond. We chose 300 µs, cores plus four, and two groups a node.

Single runs vary by a factor of two or more, and we picked the best of twelve, so the 23s flatter it. The full
60 s runs that followed, at 60,000/s on 575d1b8, gave 106, 24 and 58 ms, and audit pages of 112, 71 and 141 ms. Pages then got
credit against the budget's debt.

Fewer groups have a price: a default cluster of three nodes can grow to only six leaders. The default of four a node is in
0d07510. One group for each shard, the starting design, was not measured here; the prototypes put its Raft cost at 44 µs against 23.

Lowering the rate did not buy the gates. At 50,000/s, on 19f0a77, the staff's p99 was 331, 160 and 50 ms. The first two runs lost
145 and 73 s of core time to the host, but the third did not. So what remains is short stalls, not a lack of CPU.

## 4. The stalls

We had guessed at page faults, checkpoints and syncs. Logging every step that took over 6 ms, and saving Go's flight
recorder whenever a single edit took over 35 ms, showed three causes.

| Cause | How it showed | Change |
| --- | --- | --- |
| The collector | A mark phase of 90 ms every 2 s on each node, with idle workers on every processor. It was scanning a million strings in the tree of changed heads | Heads left the tree ([storage-checkpoints.md](storage-checkpoints.md)), and read values go in reused memory. Marking fell to 0.3% of the profile |
| First touches of memory | In this virtual machine, which hands free memory back to its host, a new huge page took 9.3 ms, and a reused one 0.1 ms. The caches took them under their locks | The pages ahead of a cache's writer are touched in the background, and hashed tables use small pages |
| The kernel's run queues | `perf sched`: 8% of wake-ups waited over 1 ms, and threads ran for 1 to 4 ms although we ask for 300 µs. Slices are enforced only at the 4 ms tick | Sections 5 and 6 |

The first attempt (b99cb1a: reused memory, touching ahead, followers applying between turns, and yielding) looked good on a busy
machine, where the median fell from 10 to 4.5 ms. On the quiet one, at 70,000/s, it was no better: the staff's p99 was 43, 93 and 151 ms
against 160, 38 and 38. The host's own noise was larger than the change.

## 5. Comparing within one run

So for settings that can change at any moment, nodes switched between variants each second of one run, and we compared the
seconds. These are single runs on six reserved cores of a busy machine. The p99 is the geometric mean of each second's.
In open loop a variant can push its backlog into the next one's second, which flatters it, so the later ones used `--peak`.

| Run | Variant | Changes/s | Staff p99, ms | Kept |
| --- | --- | --- | --- | --- |
| 70,000/s | Neither of the next two | 71,274 | 35.8 | |
| | Followers apply between the loop's turns | 73,412 | 31.8 | yes |
| | And batches and slices yield their core | 68,261 | 24.6 | yes |
| 72,000/s | As above | 72,977 | 17.9 | |
| | Batches and slices at nice 12, in place of yielding | 69,474 | 18.1 | no: no gain, and going back needs a privilege |
| | 1 ms beats | 75,110 | 19.6 | no |
| Peak | 2, 3 and 4 ms beats | 79,598; 82,931; 89,434 | 22.1; 22.6; 24.4 | 2 ms |
| Peak | 2 ms beats | 78,224 | 20.2 | yes |
| | 4 ms beats while the cores have queues | 81,308 | 25.5 | no: 4% more, over the gate |
| | And new goroutines grow their stacks at once | 81,472 | 23.2 | no: 0.2% |
| Peak | 3, 4, 6 and 9 Go processors for 2 cores | 89,585; 82,225; 73,916; 75,696 | 33.7; 25.4; 19.8; 20.5 | 6 |

A small C program had promised much from nice: beside two spinning threads, a waker's mean delay was 0.60 ms at equal priority and
0.14 ms with them at nice 10. But the work that we could move to such threads is under half of a node's.

## 6. Resting

That was the clue. A batch's turn at the gate is about a sixth of what it costs; decoding, sending and applying happen elsewhere. With
a turn always running on each node and getting a fair share of the cores, the run queues must grow to about twenty threads before
the turns slow to what the cores can carry. Limiting turns cannot prevent that. Only leaving the gate idle can.

A turn now starts by yielding, and the time that takes measures the queues for free. Peak, 15 s, busy machine, one run each:

| Rest when the usual wait is over | Changes/s | Staff p99 in the worst 10 s, ms |
| --- | --- | --- |
| never | 117,840 | 62.9 |
| 800 µs | 110,889 | 29.8 |
| 400 µs | 114,675 | 21.5 |
| 100 µs (and longer rests) | 64,535 | 13.6 |

Quiet, 90,000/s offered, three screening runs each:

| | Changes/s | Staff p99, ms | Backlog at the end |
| --- | --- | --- | --- |
| No rests (the parent of 8c2ff3e) | 90,198; 90,757; 90,286 | 88, 53, 29 | 53,556; 6,520; 2,951 |
| Rests (8c2ff3e) | 87,553; 83,773; 91,715 | 24, 26, 20 | 183,480; 181,417; 3,953 |

It is a real trade: rests cost some throughput at saturation and hold the staff's gate there. Beside twelve spinning processes on the same six
cores they cost more, 46,575 against 75,776 changes/s, for a p99 of 42 against 126 ms. We chose them because the main job counts only
changes made with the gates held. The probes' round trip was the other candidate for the signal. It was not built, as a jittery network would
then slow jobs on idle cores.

## 7. Floors

The binding gate was now the repeated undo: 11 to 20 s. Counting each class's slices showed two faults. All floors went into one pool, so the
scrub, whose floor is 0.5%, took 10% of a node from it while jobs fell behind. And the trace and the list, which run on one node, were held to that
node's share of an undo while the others' went unused. Each class now has its own floor, which saves up for a second, and the trace is a class.

Quiet, 80,000/s, three screening runs each:

| | Slowest undo, s (gate 11.3) | Export, rows/s (gate 8,000) | Staff p99, ms | All gates |
| --- | --- | --- | --- | --- |
| One pool (the parent of 15261eb) | 26.9, 21.5, 21.7 | 6,647; 7,919; 7,769 | 26, 24, 20 | 0 of 3 |
| Own floors (15261eb) | 10.6, 11.4, 8.2 | 13,536; 12,637; 14,504 | 20, 21, 21 | 3 of 3 |

(The gate follows the rate reached, so 11.4 s passed at 78,732/s.)

## 8. The loop, on larger nodes

With six cores a node, 6 million records and 150,000 changes a second, staff waited over 100 ms during the undo while four cores stood idle. One
goroutine applied all of a node's groups. Section 5's variant, in which followers apply between the loop's turns (b99cb1a), only reorders that work.
In ced1bd8 the loop hands it to appliers. Quiet screening runs; the first in each row of the left column began on memory that the host had yet to supply.

| Staff p99, ms | Between turns | Appliers |
| --- | --- | --- |
| 6 cores, 80,000/s | 24.9, 18.3, 16.2 | 18.7, 16.4 |
| 18 cores, 150,000/s: worst 10 s | 149, 79 | 54 |
| The same, during the undo | 120, 46 | 42 |
| The same, during the bulk merge | 133, 67 | 29 |

The runs on 18 cores lost 26 to 57 s of core time to the host. It is better, and still over the gate.

## 9. The last attempts

| Attempt | Gain |
| --- | --- |
| 4 ms beats while the cores have queues | 4% more changes, but over the gate. Dropped |
| Growing new goroutines' stacks at once | 0.2%. Dropped |
| Sorting a checkpoint's heads a word at a time (34 to 21 ms in its benchmark), and no fence look-up for a first attempt on the caller's node | With other small changes, CPU a change at 80,000/s went from 66.5-68.2 to 64.8-68.4 µs |
| Appliers, on six cores | 63.8 and 65.2 µs against 64.8 to 68.4 |

The profile is flat. At 80,000/s: judging writes 16%, applying 12% (a quarter of it compression), reading 8%, gRPC 16%, peer links and the loop 10%,
checkpoints and compaction 7%, and Go's scheduler 5%. Each value that is read is still copied three times before the kernel copies it.
A repeated undo costs more than the first, as its trace covers more history, and it is the first gate to fail as the rate rises.

## 10. The fifth undo

Full runs of 12980d5, with every answer checked, held every gate but one. An undo had become so quick that the drill needed five to fill a quarter of its run, and the fifth traces 50 s of history.
The screening runs had mostly been too short to reach it.

| Offered | Slowest undo, s | Gate, s | Staff p99, ms | All gates |
| --- | --- | --- | --- | --- |
| 75,000 | 12.4, 8.0, 8.4 | 11.9 to 12.0 | 16, 16, 18 | 2 of 3 |
| 80,000 | 14.5, 11.4, 11.7 | 11.3 | 19, 18, 18 | 0 of 3 |

Its slices ran at their floor while the cores had time to spare, so the floor rose from 11% to 16%. One run of that at 80,000, on a machine that was compiling and running other drills, made only 39,430 a
second; `baseline` made 42,114 at peak just after it, against its usual 75,000. The four runs at 75,000 were all on contended hosts, and held the gates in none (61,667, 74,781, 72,944 and 50,375 a second).
The next day, on a nearly quiet machine, 1ac3db9 held every gate at 75,000 in two runs of two, with answers checked: the slowest undo took 7.1 and 8.6 s, and the staff's p99 was 22.8 and 19.1 ms.

## 11. Three attempts that gained nothing

| Attempt | Guess | Result |
| --- | --- | --- |
| Building with a profile of the drill (PGO) | The 2 to 14% that Go's manual reports | Peaks of 92, 107 and 97 thousand a second, against 69, 103 and 107 in alternate runs; about 1% when paired |
| Huge pages for Go's heap too | Fewer misses of the address cache | No difference that we could measure |
| Writing the log with `O_DIRECT` | Half of a sync's CPU | In a small program, 61 µs for a sync against 67. Overwriting a file, which the log already does, was what mattered: 67 against 141 for a growing one |

None was kept. About 22% of the servers' time is now a fixed cost for each beat: on each node 14 writes, 16 reads and 1.7 syncs. Longer beats
would save some of it, and break the staff's gate (section 5).

The stalls of 139 to 312 ms at 150,000 a second on 20 cores did not come back in three runs of 1ac3db9 on a quieter host (15.9 to 24.9 ms, answers not checked). We had
looked for them in the code, and now take them for the host's.

## 12. Where it ended

Work on audits, overload and large data moved the staff's p99 at 75,000 from 19-21 ms to 23-26, in alternate screening runs against 1ac3db9. Background slices' short waits for a core had diluted the
average by which batches rest, and acc5625 separates them. That brought the p99 back, and may be why jobs then fell behind in three full runs of six at 75,000. The fixed build was not run
alternately with 1ac3db9, so that is unproven. At 70,000 every gate held in three runs of three, and the manual gives that as the rate.

## 13. The stall after a node's return

After a killed node came back, three to five seconds had a staff p99 of 55 to 540 ms. A temporary build logged, four times a second on each node, its leaderships, lag, CPU, memory and longest
loop turn, sync, lock and commit. It also took a profile of the restarted node each second. Three nodes had nine cores, at 60,000 changes a second. There were three causes.

| When | What the log showed | Cause | Cure |
| --- | --- | --- | --- |
| The first second | Loop turns of 50 to 110 ms **on the other nodes**, whose heaps grew by about 100 MB | Each group may send a follower 8 MiB at once. The loop encoded it all into one growing buffer | The link encodes large appends, one at a time. The longest turn went from 53, 72 and 75 ms to 4, 6 and 5 |
| The 3 s after it took its groups back | More system time than user time, and write locks held for up to 70 ms | First touches of the value cache, a fifth of the profile. Only a node that had fetched a copy prepared it, and that for 3 s at a quarter of the pace | It touches the value and block caches before it asks |
| The end of a copy | Turns of up to 40 ms on a node that already led | A voter that was fetching a copy did not count as replaying. Two seconds away is often enough to need one, as an undo fills the 128 MiB of retained log | It counts |

[failover.md](failover.md#the-second-round) has the final comparison. The cures were not measured one by one, except for the loop's turns.

| Guess or option | Result |
| --- | --- |
| Leadership returns before the backlog is applied | Only in the case of the copy. Otherwise the lag was under 50 ms by then |
| The client follows a stale node's routes | Not this stall: it was still there after 92efce3 |
| A smaller window for appends | Not built. It would limit a group's rate over a long round trip |
| Touching from the process's start, without rests | The node led again after 5 to 9 s, not 16. But its replay's turns grew from about 250 ms to as much as 690, and in one run all six groups fell behind the leaders' logs and needed copies. Dropped |
| That this also slowed the process's start by a second | Wrong: the old build had such starts too |
| Waiting after a restart of all nodes too | One node led three groups and another one for 9 s, all with cold caches anyway. A node that has won an election no longer waits |
| Taking groups back one at a time, or reading values in beforehand | Not built. Either might cure what is left: one or two seconds of 25 to 35 ms at the handover |

The second of 53 ms in the final runs came 6 s after the handover, when all three nodes' syncs took 29 to 39 ms on their shared disk.

The earlier runs, by the worst second's p99 after the return, in ms. Those marked \* had no check of answers, and no other had a wrong one.

| Build | Runs |
| --- | --- |
| Old | 341 (a busy host); 318 (a host that withheld 3 of 14 cores); 236\*; 113; 64 |
| Touching from the start, and not counting copies | 16\* (at 45,000); 54\* |
| Touching from the start | 70 (with 17 seconds over 25 ms, on a host that withheld 96 s); 48 |
| Touching once caught up | 22\* |

With `--faults kill-all` at 45,000, alternately, the worst second was 5.6, 5.9, 4.8 and 5.5 s before, and 6.8, 6.4, 4.9 and 5.4 s after. The first two of each were checked, and the 6.8 is of the build that still waited.
The nodes had 5 to 25 s of log to replay, and each replays its groups in its loop, on one core. That is the next thing to try there.

Not repeated: the six nodes at 150,000 a second, and the runs on separate machines. One later change, by which a node that has led does not wait, came after the manual's runs with one kill. It does not apply to a node that returns as a follower.
