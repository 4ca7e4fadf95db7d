# Linking and reverting units in the groups

## The problem

The driver gathered every member, sorted them, sent the groups their rows, and took every key through its commit. [At Harbor's size](undo-cliffs.md#what-is-next) each of those is a limit.
The aim is twice the time of single changes. A revert is the same work either way, and a unit adds a lock on three replicas, a judgement and its linking.

## The choices

| Question | Chosen | Turned down |
| --- | --- | --- |
| Who links a transaction that shares no key? | Any leader, for a run of commit times | The group of its first key. A batch would then have thousands of keys there, and a few in each other group |
| How are batches cut? | By a sample of each group's commit times | By hash. Keys that were written together would not be read together |
| What if the selector names only part of a transaction? | The driver links them all, as before. A sum of hashes tells it beforehand, and each task checks exactly | Finding siblings in the groups. One may share a key with any other transaction, so it needs a further pass |
| Who reverts a batch? | Any leader. Only the driver closes it | Closing in the groups, which needs a new rule against late reverts |

The rows are those that the driver would store, so splits, recoveries and backups needed no change.

## What each change gains

`BenchmarkUnitsOnProcesses`, with 600,000 changes in transactions of four, on 12 nodes, 48 groups and 16 cores of a busy machine. Each is one run.

| | Seconds | Core-seconds |
| --- | --- | --- |
| Single changes, in four runs | 1.0 to 1.3 | 13 to 16 |
| Linked and reverted by the groups, in two runs | 4.9, 4.4 | 60, 59 |
| A batch's commits go in step (`txn/wave.go`) | 3.3 | 43 |
| Larger batches, which share the commits that store and close them | 2.7 | 33 |

We had expected the spreading to be enough. It left the nodes short of CPU, as commits that drifted apart sent a few keys in each call.

With 1.2 million changes, 16 nodes and 144 groups on 16 cores, old and new by turns, in seconds:

| | Before | Now |
| --- | --- | --- |
| Single changes | 3.3, 2.3, 2.1 | 2.7, 3.0, 2.0 |
| In transactions | No result within the 62 s that each run had, with its loading | 6.5, 5.7, 6.2 |
| Ratio | | **2.4, 1.9, 3.1** |

**So twice is still missed.** The cores are full, and the CPU is 2.4 to 3.3 times that of single changes, with no large item left. The busiest node has 1.3 to 1.5 times the mean.
That history is so short that its trace is nearly free. The ratio was not measured with a search, nor on separate machines, nor was the wait of audits behind the larger batches.

## Left

A selector that names parts of transactions, and a job whose transactions mostly share keys, are still linked by the driver alone.
