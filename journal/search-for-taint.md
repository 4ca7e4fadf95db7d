# Searching for taint

This page is about the first search, which the driver ran. [The groups now trace their own keys](groups-trace.md), and that page has what is left.

## The problem

Every pass sent every change since the first target through one node, and a started plan did it again. One bad change took 19 s to undo after 100 million
unrelated ones. Each complete rollback followed new writes by itself, on a shared twentieth of the time.

The floor is to read each damaged change once, at random: about 4 µs for a block of change records, and as much again for its key's head and for keeping it.
Reading in order costs 0.4 µs a change. So no index can win where more than one change in 20 is damaged.

## The options

| Design | Result |
| --- | --- |
| Groups own their keys' taint on disk, and exchange new taint in rounds | Built [later](groups-trace.md). Every reader of the trace, the stored rows of format 1 and the splitting of groups would change at once. |
| Rounds that go on from the saved spans | Only reasoned about. Spans hold ranges and the index wants versions, so each step would first list all tainted versions again, which costs about as much as starting over |
| Rounds by key: every later version of a reached key counts as tainted | Only reasoned about. It would go on spreading from keys that the undo had cleaned |
| File each index under the shards of the keys that were read | Not tried |
| **Rounds that only find the events; the existing rules then take them in order** | Built |

In the last, the search is a function of history with no stored state, so there is no watermark to get wrong. It may find too much and never too little,
and the spans are the sweep's, byte for byte. Old rollbacks therefore carry on unchanged, and one trace can change method at any step.

The sweep stayed in the server, where the plan was to leave it to the tests. It was the cheaper way for short steps and dense damage, and the tests used it as the oracle too.

## What each change gains

These are single runs, on five cores that other work shared, at load averages of 60 to 170 on 32 cores. Data was in memory. Differences under a half mean little.

| `drill --profile long --rate 3000` | 0.1.0: plan; whole undo, s | Now |
| --- | --- | --- |
| 2 million changes, 5,600 bad | 1.1; 2.1 | 0.64; 0.86 |
| 20 million changes, 56,000 bad | 11.7; 23.1 | 3.2; 4.2 |
| 2 million changes, 20,000 bad, `--spread 10`, two runs | 4.8; 8.7 and 5.3; 10.8 | 6.5; 9.0 and 2.3; 3.9 |

The plan's time shows the search alone, 3.7 times quicker at 20 million, though the store's other changes since 0.1.0 are in that too. The rest shows the started
plan alone: 11.5 s became 1.0. With `--spread 10` the search gives up, and only the second gain applies. The first of those runs had a simulation on its cores.
The first five undos of a small `standard` (45,000 bad, 12,000 a second) took 5.4 s in all, against 5.0.

| `BenchmarkOldDamage`, plan and start and list, s | After 100,000 changes: before; now | After 3 million |
| --- | --- | --- |
| One bad change | 0.15; 0.10 | 4.8; 0.18 |
| 30,000 | 0.42; 0.50 | 3.7; 0.45 |
| A chain of 1,000 hops | 0.16; 0.21 | 3.6; 1.2 |

"Before" is the commit before the search. The shorter history also holds about 150,000 changes of set-up, and there the chain is swept.

In `BenchmarkOldRollbacks`, 200 complete rollbacks each marked a late write in 0.38 s, and a new undo took 0.14 s against 0.16 beside one. The node reads once a second, so
that mark was lucky by up to a second, and nothing else was being written. Before, the case with 200 gave no result within the 100 s allowed.

Reads of replaced tainted versions are now checked for a step's events at once: 2,000 take under 40 rounds of calls. After a search they take none.

```sh
go test ./internal/rollback -run '^$' -bench 'OldDamage|OldRollbacks' -benchtime 1x -histories 100000,3000000
```

## Following together

To a complete rollback nearly every new change is somebody else's edit. So the groups encode new changes for no rollback in particular, and label each batch with its
actors, runs and rollbacks. Sending each rollback's selector to the groups was rejected: a selector can be a megabyte, and each change would be matched 200 times.
Each rollback still sifts the shared batch by itself. A step that changes nothing no longer commits a checkpoint, more than once a minute.

## Wrong guesses

- We priced a block at 25 swept changes and an event at 15. A profile of a search that found 116,000 events in 10 million changes gave 0.9 s of CPU, so 10 and 6. With
  the first prices it gave up in its fourth round, near its end, and the first `long` was slower than the release's: a plan of 8.0 s against 4.8, which we put down to that.
- `long` has 0.28% bad changes, but later edits of the damaged keys make it about 1% damaged. That is only twice below the point where the search gives way.
- A search first started again after any failed call. With one call in 40 failing, the model test never ended. It now keeps its place.
- The guess at a history's length left out the segments in the catalog, so the longest histories would have looked empty.
