# Data larger than memory

**The problem.** The drill's `large` profile should reach half the `standard` rate, with a flat backlog, within a memory limit. A node should
restart on that data within 10 s. Neither had been measured. **The restart is met. The rate came close, and is not.**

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

All three runs were offered 37,500 a second, on the same 6 million records and 5,700 MiB. [The manual](../docs/performance.md#data-larger-than-memory) has the last two.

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
