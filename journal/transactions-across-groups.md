# Transactions across groups

## The problem

[Partitions](transactions.md) help only records that are created in one. Existing records, and transfers between customers, lie in different groups.
A version is an address in one group's history, so members cannot share one, or be slipped in behind later writes. They can share only a commit time.

A seeded model of two-phase commit came first. It left out checks without a write, paging and contention. The code departs from it in four places.

## Choices

| Question | Chosen | Turned down |
| --- | --- | --- |
| Who coordinates? | The node that was called. It stores nothing. A leader with an old lock has the anchor's group raise a fence: one row, with the time before which no attempt may commit | The anchor's leader, with live attempts in memory, as in the model. That adds a hop, and a job's batch falls apart by anchor before it can share anything |
| Where is the decision kept? | In the anchor's own change, which names the attempt. A question looks through 15 s of that key's history | A record `_txn/ID`, as in the model: a fifth change and a key for good, for each transaction of four. A retry row: it expires in 20 minutes, and a group can be down for longer. A row that is deleted after the last finish: a fourth step, and a recovery that brings a lock back would then drop a committed write |
| Late copies of a step? | Steps are never sent twice. After a lost reply the coordinator asks, or begins another attempt | Repeats, with the model's rule for a lock above the commit time. A repeat of a decision that found a key busy would free the locks while the first copy could still commit |
| Checks | A shared lock, which stops writers and no reader. Freeing it raises the group's stamp above the commit time | No lock, which lets write skew in. An exclusive one, which would put every reader of a table of rates in one queue |
| A key is busy | Free all locks, queue for that key by the age of the first attempt, and try again. After three such attempts, queue for all the keys | Trying again at once, as in the model: a large transaction would never find all its keys free. Locking groups in order: a commit for each group, in a row |
| Finding members that are stored past a cut | A row for each 69 s of commit times and 34 ms of lag, with the bounds of both. A page reads on that far | A row for each transaction, which every copy, split and backup would carry. One bound for the group: after an hour's outage, every page would read an hour more |
| Where locks live | In memory, and in rows only if a checkpoint or a backup finds them | A row and a deletion for each, in the store |
| Jobs | Take their turn before they lock anything, with 2,048 members under way from a node | A turn for each step. People's reads would wait behind the job's queue, through its locks |
| How does a member lead to the others? | The first lists their keys | Every member lists them: 490 KB for 128 keys of 30 bytes |

None of the options that were turned down was built, so those costs are reasoned and not measured.

Each transaction is a goroutine that takes the three steps in order. Steps wait in a line for each group, which has three calls in flight, and each call is one fragment. So a group that is down holds up only the transactions that need it.

## Paging

A group reads by version until it has enough matches, then reads what is stored past that version and commits before it, and sorts. It reports only up to its oldest lock, unless that leaves it nothing to report.
The merge already kept equal rows together. A summary's calls divide history by version, and only its two ends go by commit time.

## What went wrong

- A transaction's changes came in whichever order their groups had answered, so one page could differ between two calls. The bank's simulation showed it.
- The first scenarios held a coordinator with a delay that was random up to its bound, and so often held nothing. They now see the lock before they go on.
- The scenario for a lock on an emptied disk removed a folder that does not exist, and so passed even if checkpoints or copies dropped locks. Both are now planted bugs.
- Calls carry the clock, so in a whole cluster a commit time is above its locks even if nothing raises it. Those two planted errors need a test whose clocks stand still.

## Figures

`recant-bench transactions -across -server-cores 8-13 -duration 5s`. The machine's other cores were overloaded, and the callers shared them. The host withheld about 3% of the busy time, and the callers' CPU was not recorded.

| Calls | Plain writes a second | In transactions | Nodes' µs a change, plain; in transactions |
| --- | --- | --- | --- |
| 32 callers, 500 writes each | 412,094; 387,036; 349,030 | 108,621; 109,680; 99,311 | 12 to 13; 50 to 52 |
| 1,000 callers, 4 writes each | 207,142; 175,807; 149,105 | 54,251; 51,415; 42,678 | 16 to 19; 66 to 87 |

On the same machine, a variant of that benchmark that was not kept gave:

- A person's transaction at half those rates: a median of 49 to 61 ms, and a p99 of 88 to 140 ms in six runs. The aim is 40 ms. The cause was not looked for.
- Four unconditional writes, each to a key from Zipf 0.99 over 50,000, shared by all callers: 1,167 transactions a second with 64 callers, and 1,280 with 1,000. None failed.

## Left

- The cost to `standard` has not been measured.
- A summary by hour counts each change in the hour of its version.
