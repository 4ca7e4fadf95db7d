# Data larger than memory

**The problem.** The drill's `large` profile should reach half the `standard` rate, with a flat backlog, within a memory limit. A node should
restart on that data within 10 s. Neither had been measured. **The restart is met. The rate came close, and is not.** That was release 0.1.0, and [the last section](#with-the-live-state) has the work since.

All runs had three nodes on six reserved cores, in one memory cgroup, which counts the page cache. The rest of the machine, and the disk, were busy with
other work at a load average of 13 to 470. On those cores `standard` cost 92 µs a change when the work began, against about 80 on a quiet machine. Each row is one
run, so only large differences mean anything. The disk gave 7,000 random reads a second one at a time, and 118,000 at a depth of 16.

## Short runs

These skipped the drill's final check of answers.

| Build | Records; memory | Offered a second | Result |
| --- | --- | --- | --- |
| Before | 1 million; 1.9 GiB | 37,500 | 22,646 a second at 216 µs a change. A quarter of the time was in single blocking reads |
| Batches prefetch, a step at a time (b8cbbfc) | The same, with a third as many bad changes | 37,500 | 37,881 at 113 µs, but with a backlog and the cores 70% busy. Audits took 7 s |
| A batch lends its turn while it waits | The same | 40,000 | Void: the drill itself was starved of cores |
| The same | 2 million; 1.9 GiB | 40,000 | Two nodes were killed for lack of memory |
| Background work is not charged for disk waits; each node has a heap limit (2dfd5fc) | 1.5 million; 2.2 GiB | 40,000 | About 33,000. An undo of 500,000 had not ended after 95 s: it got 1.4% of the time, as its one slot sat waiting |

More slices may now run while they wait for the disk (eaeb818). Other changes were not measured alone: single edits read before they take the write lock, scans read
ahead, small caches give a quarter to heads, and the log pads its writes so that the kernel need not read a reused file's page first.

## The first long runs

Both had 6 million records, 3 million bad changes, 32 job sessions and 5,700 MiB of memory, from which each node took a cache of 475 MiB. The records came to 26 GB over
three replicas, 4.4 times the memory. The disk allowed about 20 minutes and not 30.

**The first, at 32,000 a second on eaeb818, failed.** It kept up for four minutes, with the staff's p99 at 12 to 26 ms in the seconds sampled. From the undo on, the cores were full
and it did about 28,000. The undo took 283 s. After 12 minutes an auditor's page had waited two minutes, which ends the drill, so no answer was checked. The likely cause is that
a cold page costs more than the floor for people's pages paid for, so they queued without end. They now pay a quarter while the disk is being read.

**The second, at 24,000 a second on 676cd34, ran for 11 minutes,** which was the time left. The rate was lowered as well, so it does not show that the fix is enough at 32,000.

| Minutes | Changes a second | Dropped | Staff saves, worst p99, ms | Nodes' own memory, MiB |
| --- | --- | --- | --- | --- |
| 1 to 4 | 23,408 to 24,092 | 0 | 20 | 3,300 to 3,530 |
| 5 and 6 | 23,366; 24,676 | 0 | 614 | 3,500 |
| 7 to 9, the undo | 23,480 to 23,730 | 10,000 | 129 | 4,250 to 4,370 |
| 10 and 11 | 22,899; 24,465 | 0 | 130 | 4,300 |

None of the answers about its 24 million changes was wrong. The cause of the stalls in the fifth and sixth minutes is not known. Memory stepped up at the rollback, whose trace
and marks are kept while it has open conflicts, and did not otherwise follow history. The limit was lifted for the final reading back.

## Restarts

All three nodes were killed with SIGKILL when the load stopped, and started together within the limit. The time runs until an audit of every group is answered.

| A node's store | Its log files | Seconds, for each node |
| --- | --- | --- |
| 2.7 GiB, before the log was read into one buffer | 259 to 391 MiB | 3.6; 3.8; 3.9 |
| 10.5 GiB | 264 to 277 MiB | 1.9; 1.9; 2.2 |
| 11.5 GiB | 131 to 395 MiB | 2.9; 2.9; 2.9 |

So it follows the log and not the history. A node that restarts while writes go on, and may need a copy, was not timed.

## What was left then

At saturation a change costs about 200 µs, and the profile is flat: 22% in calls that read the disk, 5% in Go's monitor thread, which polls while
threads block, 5% in searching segments' indexes and 4% in decompressing. There is over one disk read for each change. Most are not for the jobs' own keys,
whose blocks are neighbours, but for the 0.6 random keys that staff and declared reads add, at two to four reads each. These were only reasoned about:

- *Direct asynchronous reads* cost 8 µs each in `fio`, against 40 or more for a read through a full page cache. They do not fit `vfs.FS`, on which the simulation rests.
- *Shorter chains*, folding at every fourth version, would save a read in old keys and almost none in a run this short, for a quarter more bytes in links.
- *A file of current values on the leader* would make every read a single one, for 1.4 KB more written with each change and an index that grows with the keys.

## Direct reads

The first of those was built after all (9e5f944), beside `vfs.FS`, with heads that a new leader reads in and a value cache that keeps what people read. The figures of those
steps were lost. With them a change took 144 µs in the best full run, against about 200.

## Thirty minutes

All three runs were offered 37,500 a second, on the same 6 million records and 5,700 MiB. Of the last two, only the first had its answers checked, and none was wrong. They dropped 0.8% and 16% of the work, with saves at 96 and 315 ms.

**The first, on 0a5b06b, failed in its 29th minute,** again because an auditor's page had waited two minutes. The undo had taken 28 s, and the staff's p99 was under 18 ms in every second
sampled in the first quarter of an hour. No shorter run would have shown the failure. We kept its cluster, and played a like load on it, which brought back queues of 4 to 7 s for pages.

| Finding | How we knew | Change |
| --- | --- | --- |
| Each node had 1,023 segments, and kept 1,024 open | Counting files. A heap profile had 103 MB in their indexes | Indexes stay packed, with a mark at every 16th entry, and 4,096 stay open (7783f7b) |
| "One actor and 100 keys" read the disk 380 times, mostly one read after another, and more as history grew | Asking each kind of question alone, and counting the disk's reads | The keys' links are followed together, and a link's actor spares the change record (2823f66) |
| Pages were charged for waiting | Counters in the budget: three quarters of their time was in stretches that ended on another thread, where the wait for the disk is unknown. They were charged 0.2 cores a node | While the disk is busy, such a stretch costs half a slice (2a050b1) |

| That load, at 50,000 offered; each cell spans the 10 s windows of one or two runs | Changes a second | That page's median, ms | Its p99 |
| --- | --- | --- | --- |
| Before | 35,000 to 41,000 | 122 to 4,075 | 248 to 7,298 |
| With the first two changes, once the caches had warmed | 41,000 to 46,000 | 58 to 65 | 131 to 189 |

The third change was not measured alone. Locking a slice to its thread would give the exact time, but a trace pulls iterators, and Go forbids that on a thread whose lock has changed.
One guess was wrong: we expected the packed index to make searches cheaper, and finding a block stayed at 6 to 7% of the profile. It saves memory only.

Both later runs lasted, with a p99 for pages of 105 and 142 ms. They made 37,128 and 31,667 a second with nearly the same code. We had planned the last as the quiet one; a repeat of the fault suite
filled the other cores for its first half, and its second half was slower still, with the machine otherwise idle. The drill's own CPU for a change was a third higher, so we suspect the host, but did not prove it.
At this rate six cores have nothing to spare, and the cost of a cold read still grows until each key's 16th version. Shorter chains, and a file of current values, remain untried.

## With the live state

[The first full runs](first-full-runs.md) with the live state were no quicker than the release. To find out why in minutes, we scaled `large` down to one 8-core virtual machine: a million records aged four times,
24 groups, each node on two cores with 740 MiB and `--cache 128MiB`, and the drill on the other two. The records are only twice the memory, but about 100 MB is left for the page cache. **The three nodes share one disk**, which is harsher than the profile.
A scratch build counted reads by their callers.

**The roofline.** That disk gave at most 73,000 random reads a second. A lone read cost 60 to 90 µs of CPU, and one of 16 to 64 in a call 9 to 19. A change needs about 1.6: its own key's, and 0.6 for staff and declared reads.

**The wrong guess was that the live state made the extra reads.** It read 2.5 times a change where the release read 1.7, but with the live state off it still read 2.4. The rest was the export, which the new scheduler gave the time
that cores spent waiting for the disk. And four versions are few: there the release's value is one revision, mostly cached, on a copy that lies beside its neighbours'.

| Change | How we knew | Its effect alone |
| --- | --- | --- |
| A job's writes lend their turn while they read, and that wait earns no rest (`e236e8d`) | The stacks of the first full runs | None that showed. The new scheduler has replaced it |
| [Each group follows by itself](live-state.md#bounds), with larger caches for kits and copies (`a73d936`) | In the ageing, half the keys had no kit, and follow read half of what writes had just read | Reads for a change in the ageing: 1.5 to 1.9 before, and 1.03 in the full run below |
| At most 48 batches' reads in flight (`29fb19c`) | Staff waited far longer than with the release, at like CPU | With a trial bound of 32, on one machine at 12,000: the staff's p99 in sampled seconds went from 55 to 129 ms to 14 to 25. The first of those builds also counted reads |
| Reads end in Go's poller, and kits are built in turns (`ba54bd1`) | With one thread a core, each wait woke a helper thread twice | At 15,000: 17 to 34 ms, against 60 to 79 on another machine without it. CPU did not differ |
| Prefetch only the rows that fit a page (`d883551`) | Reading history back took 90,000 reads a second for about 26,000 rows | The first quarter of the read-back took 55 s, where it had taken 110 or more |
| **Lost:** batches of over 24 reads share half the depth (`2842f28`) | Exports filled the disk's queue | It also held up follow, which skipped ahead 40 times in one ageing. Size does not tell who is waiting |
| Exports rest while current values are read (`cb3134e`) | The disk was full at any rate | Reads for a change at 15,000 went from 3.3 to 2.3. **First pages got worse**, at 325 and 1,149 ms |
| That wait is outside the turn, and not for small pages (`e1df8cd`) | A turn that waits is charged what others ran on its thread, so a cold first page is classed as an export | First pages came back to 119 to 469 ms. That is no better than with no rests, so **their gain is not established** |

Every run that reached a verdict is below, each of 100 s with one undo. None had a wrong answer, and **none held every gate.** A letter is a machine. Waits are the p99 of the worst 10 s, in ms.

| Machine | Build | Offered | Changes a second | Dropped | Saves | Reads | Audits | Undo, s | Export, rows a second | Bytes a change | CPU, µs | The drill's lateness |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| A | The release | 12,000 | 11,790 | 35,000 | 78 | 31 | 138 | 10.3 | 3,230 | 173 | 371 | 4.4 |
| A | The release | 15,000 | 14,700 | 41,500 | 112 | 33 | 141 | 9.6 | 3,260 | 173 | 319 | 4.1 |
| A | `d883551` | 12,000 | 11,970 | 14,500 | 62 | 21 | 266 | 6.8 | 16,390 | 265 | 397 | 11.4 |
| A | `d883551` | 15,000 | 14,790 | 6,000 | 31 | 16 | 216 | 6.5 | 17,920 | 258 | 331 | 6.8 |
| A | `e1df8cd` | 8,000 | 7,934 | 0 | 29 | 15 | 119 | 7.0 | 11,540 | 265 | 504 | 4.2 |
| A | `e1df8cd` | 15,000 | 14,520 | 18,500 | 60 | 17 | 469 | 8.1 | 8,990 | 278 | 308 | 5.9 |
| B | The release | 10,000 | 9,578 | 33,500 | 328 | 44 | 151 | 10.2 | 3,427 | 173 | 406 | 6.1 |
| B | `ba54bd1` | 15,000 | 14,270 | 43,500 | 425 | 49 | 980 | 8.6 | 15,840 | 261 | 338 | 9.3 |
| B | `d883551` | 10,000 | 10,080 | 0 | 22 | 13 | 199 | 4.7 | 25,960 | 270 | 450 | 5.4 |
| B | `cb3134e` | 12,000 | 11,820 | 0 | 31 | 16 | 325 | 6.0 | 11,050 | 251 | 329 | 5.1 |
| B | `e1df8cd` | 10,000 | 9,738 | 0 | 46 | 18 | 212 | 7.5 | 11,900 | 267 | 399 | 3.7 |
| B | `e1df8cd` | 12,000 | 10,270 | 160,500 | 1,104 | 201 | 699 | 15.4 | 2,611 | 272 | 346 | 14.1 |
| C | The release | 15,000 | 14,610 | 39,500 | 197 | 47 | 152 | 8.0 | 3,110 | 173 | 337 | 4.5 |
| C | `cb3134e` | 15,000 | 15,050 | 8,500 | 74 | 21 | 1,149 | 7.3 | 7,020 | 261 | 314 | 8.6 |
| C | `cb3134e` | 25,000 | 19,190 | 557,000 | 256 | 39 | 1,445 | 10.9 | 6,360 | 256 | 271 | 9.4 |

The builds are those commits before they were rebased. B's host withheld 270 s in its last row, and under 5 in its other row of that build. The machines also slowed in the last runs, whose ageing took up to two thirds longer. On such a machine `standard` carried 40,000 a second, and held the staff's gates at no rate from 20,000 up, with the drill 15 ms late. So these runs give no ratio to `standard`'s rate within the gates.

### At full size

The release and then `cb3134e` ran on the same three machines, with [the starting point's](starting-point.md#large) commands and 20,000 offered. The load had five cores, and the least round trip was 2 to 4 ms.
The release was stopped in its read-back, so its figures come from the nodes' counters and the drill's story. [The record of runs](runs-main-job.md#data-larger-than-memory) has the table.
PostgreSQL was not run again. On other machines in that setting it made at most 9,774 a second, and held the gates at no rate for ten minutes.

### Next

- Work is dropped in the undo, which runs several times quicker than its gate asks while jobs wait.
- Charge a turn nothing for the time that it is parked. "One actor and 100 keys" is the slow question, and also takes some fifteen waits for the disk in a row.
- A request reads each group's keys in a call of its own, about seven at a time. One call for all of a node's groups would save about 3% of the CPU, by arithmetic.
- Direct reads were whole 4 KiB pages, 7 KB for a kit of 2. [cold-data.md](cold-data.md) goes on from here.
