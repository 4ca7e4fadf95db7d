# Where the time goes at full size

## The questions

One machine has disk and memory for about a twentieth of Harbor's 2 billion records and billion changes. Its processes also share cores, so no node is ever last because of its machine.

1. **How long does each phase take at full size, against the least that the machines need?** Which machines finish last, and why?
2. **Does the undo of 3 million changes end within 60 s?** If not, which of its steps take the time, and are the machines busy or waiting in them?
3. **Are the answers right?** [The last run at this size](true-size.md#two-billion-records) ended before its check did.
4. **Why was work dropped with no fault,** and why did some saves wait 23 s?
5. **Why does a node with cold data leave a core idle while work is dropped?** That needs nine machines, each with its own disk and cores.

The smallest cluster that holds the data has 72 servers, with 14 GB on each and room to compact, and 25 clients of 32 GiB for the checker's log.

## The answers

- **The answers were right.** The check judged 2.25 billion changes, 2.45 billion reads, 294 million audit rows, and every revert and conflict, and found nothing wrong.
- **Release 0.4.0's undo took 1,575 s, against a limit of about 3.** The machines waited: the trace had 1% of their CPU or less.
- **With the [new search](undo-cliffs.md), a plan and its start took 108 s, and the list was the same.** That still misses 60 s, and a later plan had not ended after 193 s.
- **Every other phase goes at the pace of the slowest few machines,** because each batch has a part in every group. That is also why cores idle while cold work is dropped.

## The run

The servers had 5 cores and 20 GiB each, in three zones, with 144 groups. They were shared AMD EPYC virtual machines, with TLS, and traffic ran through tunnels on their own cores.
Hosts withheld half a core from the median server, and 2 to 3 from the worst few, which changed from one minute to the next. Like machines differ by up to a factor of two.
A bare round trip took 4 ms, and 35 at the p99. Everything was run once. With the nine machines below, it took 696 core-hours.

The servers were `7aaba1c5` with [logging](where-time-goes.patch). The clients ran this, through `scripts/machines`, whose `phases.py` and `undo_steps.py`, as of `428e0d0e`, print the tables' figures:

```sh
recant drill --profile long --records 2000000000 --history 1000000000 --bad-changes 3000000 --rate 150000 --duration 5m --job-sessions 32
```

**Only the undo's first 475 s ran on that build.** We then restarted the servers twice, a zone at a time under the load, to [switch handovers off](#what-we-tried-on-the-running-cluster). They stayed off until 3 minutes into the read-back.

## The table

Times are in seconds. "Finished" gives when half, 90% and all had: of the clients, or in the undo of the groups. The servers ended the load, the history and the records' read-back within 2 s of each other.
The shares are of all the servers' cores up to the 90%, by Linux's counts each second. Sending is the tunnel and interrupts. The node's own socket calls count as computing, and were 3 to 10% of its profile.

| Phase | Took | Limit | Finished | Computing; sending; on disk; withheld; idle | What work waited for | Why the last were last |
| --- | --- | --- | --- | --- | --- | --- |
| The load | 704 | 130 | 696; 703; 704 | 39; 6; 1; 11; 43% | A commit, 47%; a core, 44% | A slower machine. Two had 2 cores withheld, and 7 times the median's waiting commits |
| The history | 456 | 40 | 452; 456; 456 | 47; 6; 2; 12; 33% | A core, 55%; a commit, 18% | A slower machine. Four had 6 to 10 times the median's queue |
| **The undo, amid the mix** | **1,575** | **3** | | 38; 11; 2; 15; 34% in its first 467 s | | |
| – The plan's decisions | 2.9 | 0.2 | 1.1; 2.0; 2.8 | | | |
| – Four searches that were lost | 281 | | See [below](#the-undo-of-040) | | New leaders, to repeat the search | Three times the driver's group changed leader |
| – Windows, through a seventh of history | 193 | | | | | |
| – Our restarts, and two more lost searches | 405 | | | | | |
| – The search that ended | 430 | 1 | Its turns' sums: 4.7; 15; 108 | 43; 11; 2; 15; 29% | 297 times, for a group to rejoin | Waiting for others |
| – The plan's last windows | 20 | 0.1 | Sums: 0.5; 1.5; 7.0 | | The driver, through which they pass | |
| – The reverts | 16 | 0.3 | 4.8; 9.7; 15.7 | 45; 10; 2; 15; 28% | A core | A slower machine: the last had 2.7 cores withheld |
| – Windows through all that followed the cut | 201 | 1 | Sums: 5.0; 14; 62 | 44; 11; 1; 15; 30% | The driver and its calls, for two thirds of the time | The same few slow machines |
| – The list, of 1.06 million | 28 | 0.3 | Sums: 0.3; 0.5; 1.2 | 44; 11; 1; 14; 29% | The trace to reach the present, 13 s; then one page after another | |
| Reading back the undo's keys, and every record | 602 | 125 | 585; 596; 602 | 39; 6; 0; 13; 42% | For 100 s, the lead alone; then a core | A slower machine with more groups. Four held 38% of the queue |
| Reading back history | 254 | 23 | 201; 246; 254 | 49; 8; 1; 13; 28% | Other nodes' parts of a page; a core | Waiting for others, unevenly. The last clients had no cores withheld |
| The check, on the clients | 78 | 22 | 47; 60; 78 | The clients': 34; 0; 0; 5; 60% | Probably its steps that use one core | A slower machine: the last two had 2 cores withheld |

**How the limits were counted.** For the load, the history and the read-backs it is the bytes that the mean client moved, at 200 MB a second, which a client's link carried in a small rehearsal.
The check's is its 4,200 core-seconds on 190 cores. The undo's is arithmetic: 70 core-seconds to read the tainted versions and write the reverts, 12 round trips at the p99, and 60 MB of list.
Today's code needs more CPU than that. Spread evenly over the 315 cores that the hosts gave, the load would still take 360 s and the history 275.

**Waiting** is counted from each node's goroutines, sampled every 6 s. A share is of those in the eight most common places. "Sums" add up, turn by turn, the time of the median group, the one at 90% and the last.

| Single requests, in ms, in the first 490 s | Typical | The slowest 1%: of the median 10 s; the worst | Limit |
| --- | --- | --- | --- |
| A save, from when it was due after ten reads | 14 | 375; 626 | 10: two round trips and a sync of 2 |
| A read | Not recorded; the drill now does. A node's mean for all reads was 4.7 | 74; 130 | 4, and 35 at the p99 |
| An auditor's first page | Over 100 for 78% of them | 1,416, over the whole run | 12: three round trips |

In those 490 s, 150,000 changes a second were carried, and **none was dropped.** After our restarts 6.2 million were, and saves waited up to 8 s, with handovers off for most of that time.
So the last run's drops and its wait of 23 s did not recur on the release, and their cause is still not known.

| A node's CPU, by its profiles | Load | History | Mix, early | Mix, after the restarts | Reading records |
| --- | --- | --- | --- | --- | --- |
| Cores that the profiles saw | 1.5 | 2.3 | 1.7 | 1.9 | 1.8 |
| Finding heads, and fetching values | 16% | 25% | 20% | 14% | 20% |
| Judging, reading and applying | 32% | 24% | 13% | 10% | 11% |
| Calls, sockets, Raft, the log and schedulers | 24% | 19% | 38% | 34% | 18% |
| Compactions, and the sweep of heads | 11% | 28% | 25% | 8% | 5% |
| The scrub | 13% | 0 | 0 | 28% | 43% |
| The trace | | | Under 1% | 1% | |

**The scrub starts again after each restart,** and took half a core to one core of a profiled node even while work was dropped or the read-back waited.

## The undo of 0.4.0

**Leaders changed 538 times in 467 s, with no fault.** Only 54 of those were logged, as handovers for speed. The trace is built for a leader that changes now and then.

1. **A search never finished.** Each new leader repeats its group's first turn, which took 0.4 to 0.9 s in the median group and 4 to 15 in the last, and then all the rounds so far. The others wait, and meanwhile more leaders change.
   The third search lost 127 groups in 27 turns, and sent 1.85 GB.
2. **A new driver starts again.** That ended three searches, after 32, 35 and 92 s. The next driver counted that time against searching, and turned to windows, for which it foresaw 1,457 s.
3. **A turn takes as long as its last group, and then as long again.** In the calmest search, 63 rounds took 20.6 s. The median group worked for 1.6 s of that, the one at 90% for 3.7, and the last for 10.6. The last was a different one nearly every time.
4. **The real pass read all 235 million changes since the cut,** as its search gave up after a second.

### What we tried on the running cluster

The [trial build](where-time-goes-trial.patch) also held the search back until the restart was over, and forgot the time already lost.

| Guess | Trial | Result |
| --- | --- | --- |
| Handovers for speed are the cause | They and their returns were switched off | **Wrong.** 25 groups changed leader in 80 s, and the search was at its 17th round after 170 s |
| The rest are handovers for a slow disk, which were not logged | Those were switched off too | **Wrong.** A node still lost all its groups about every 9 s. The search ended, in 430 s |
| Our sampling of goroutines pauses nodes | Losses were set against the samples' times | No: 198 followed a sample, and 187 and 176 the two looks without one |
| The collector does | Its longest pause on each node | Under 30 ms on 60 of 72 nodes, and at most 304 |

**The remaining cause was not known then,** and was [probably the sweep of heads](bugs/sweep-of-heads-stops-the-node.md). We looked at 13 such losses. Most were on machines with under half a core withheld, no stalled disk and no late round trip, and each node made about 15% fewer syncs in those 2 s.
Our guess is a pause of some 300 ms inside the process, which its followers take for silence. A follower should log why it campaigns.

Switching handovers off also showed their worth. Leaders drifted until one node had 17 shards and many had none. Reading records went from 2.2 to 4.8 million a second as soon as they were back on.

## The new search, on the same data

After the read-back, all servers were restarted on an early form of `68906036`, and the cluster was finalized. The job now had 26 more minutes of the mix behind it, which is probably why a search named 8.2 million versions, where the old one had 4.2.
The load was a second drill at 150,000 a second, from 8 clients, on 16 million other records. That is kinder than the first, and its answers were not checked. Times are the driver's.

| | Plan, s | Its search: turns; groups that rejoined; GB sent | Real pass, s |
| --- | --- | --- | --- |
| The bad job, already undone, with cold caches and little load | 77 | 89; 43; 2.2 | |
| The same under load | 90 | 122; 33; 2.0 | 18, with nothing to revert |
| The undo of the undo, with 2.27 million targets | 8.1 | 16; 4; 0.2 | 4.4, by the client's clock |
| The bad job again | **Not ended after 193** | Three were lost, after 45, 19 and 63 s | |

**The first plan's list was the old undo's, byte for byte:** 1,056,446 rows, both read through the new build.

What stands in the way of 60 s:

1. **Turns.** They took 0.7 s each. In the real pass 13 named nearly everything, so the rest probably follow a few long chains. The servers were 36% idle.
2. **Searches are still lost.** Two ended with their driver. The third ended as "its new leader finds other taint". `eaaa5f17` has since changed that rule, but was not run at this size.
3. **The prices are near their edges.** The search of 89 s was allowed 97. The real pass gave up its own after 11 s, with 99.9% named.
4. **The list.** As CSV through the command line, the old undo's took about 55 s on cold caches, and the plan's 146 s under load. The drill's larger pages were not timed on this build.

## Nine machines, with cold data and a zone cut off

Each had 4 cores, 1,200 MiB with its page cache and `--cache 192MiB`, and there were 72 groups. Two clients ran `--records 6000000 --age 2 --bad-changes 20000 --rate 70000 --duration 180s --job-sessions 48`.
One zone was cut off for 60 s, about 70 s in. **Each column is one run,** in this order, on the same machines. Every answer was checked, and none was wrong.

| | `7aaba1c5` | An early form of the changes for cold data | `b07bb66d` |
| --- | --- | --- | --- |
| Changes a second before the cut; in it | 53,450; 18,739 | 70,155; 44,091 | 70,411; 43,167 |
| Dropped before the cut; in all, millions | 1.2; 6.2 | 0; 2.0 | 0.09; 2.0 |
| Saves' p99 in the median 10 s, before; in the cut, ms | 1,061; 4,863 | 626; 408 | 836; 713 |
| Servers' CPU for a change, µs | 390 | 265 | 260 |
| The ageing, which only writes, s | 76 | **112** | **87** |
| Before the cut: computing; sending; on disk; withheld; idle | 45; 13; 2; 10; 29% | 48; 13; 2; 8; 29% | 47; 12; 2; 7; 31% |
| In the cut: shards led by the six that were left | 56 to 114 | 84 to 86 | 85 to 86 |
| Idle cores on the slowest of them; on the others | 0.37; 0.6 to 2.3 | 0.25; 0.9 to 1.0 | 0.27; 0.8 to 1.3 |
| Its share of the batches' parts that waited for a core | 86% | 66% | 83% |
| Its time for a disk read; the others', ms | 0.8; 0.3 to 1.2 | 1.2; 0.4 to 0.5 | 0.9; 0.4 to 0.6 |

**The idle cores are on the nodes that are not the limit.** The slowest was the same machine each time, whose host withheld about one core. In the last run batches waited on it for 96% of the cut, and on the others for 22 to 43%.
No node held batches back by a limit of its own. A job's batch has a part in every group and a client has 48 in flight, so the other five run out of work.

So equal shares of leaders are not enough. Shares that follow each node's speed would use about five more cores of the 24, by these figures. That was not tried.
The old build's poor column is partly luck, as that machine inherited the most shards. Six nodes in nine should carry two thirds, and the last two runs carried 61 to 63% of what was offered.

## A quicker drill

| Step | Before, s | Now | Change |
| --- | --- | --- | --- |
| The load | 771 | 667 | Calls of 9,000 records in place of 2,000, with half as many in flight |
| The history | 915 | 456 | 18 chunks in a call, which gives a group 62 changes in place of 3.5 |
| The read-back | 900 | 825 | Larger calls. Since then the lead's 100 s run beside the rest, which was not timed at this size |

The machines and the servers' code differed too. The drill's own clock leaves out 37 s of preparing keys, which the first table counts. Larger calls cannot cure the slowest machine: clients were 80% idle.
A rollback can now be cancelled from outside without losing the verdict on all else.
