# Each group traces its own keys

## The problem

After [the search](search-for-taint.md), the groups shared the reading, but every event that taint reached still passed through one core of the driver's node.
That node held every tainted key, saved all the spans in its own group, and then copied the listed ones to theirs. Past 5.2 million keys it read a row for each event. A search
was held whole in its memory. Listing rollbacks, and becoming a leader, read every rollback's record.

The floor has not moved: about 4 µs to read a damaged change at random, and 0.4 µs to read any change in order. What was wanted is that both divide by the nodes.

## The design

A step has two halves. Which versions are tainted is a closure, so the order of finding them does not matter, and the groups can find them in rounds. Given that, a key's spans
depend only on its own events, so each group makes its own with the rules that the sweep had. The spans are the same bytes, and they are the conflict index, so the copying is gone.

Only the chosen options were built, unless a number is given.

| Question | Chosen | Rejected |
| --- | --- | --- |
| How old taint meets new readers | In a window, the reads go to the groups that have the keys, which name only the tainted versions that were read. A search starts from the targets again | A stored list of tainted versions: 11 bytes for each edit of a hot key, for ever. A filter of all taint on every node: no node's memory would shrink with more nodes |
| Who carries the news | The driver, as opaque bytes. It took 0.12 s of the 19 s of CPU in `long`'s undo | Groups calling each other, which is the square of their number in calls for each second of following |
| What names a tainted version | The version and 64 bits of its key's hash | The version alone, since a declared read can name one that never was |
| What survives a failover | Only saved spans. A group that is ahead finds its taint again, and takes no event twice | Durable rounds: a commit for each hop |
| The watermark | One row with the driver. A group stores a checkpoint only when something changed | A row in every group, for every rollback, every minute |
| Long work | It runs in the background, and a repeated request gets the same reply | Questions that stop and resume, as before. Each kind needed its own cursor |
| A trace from 0.1.0 | Its rows are handed to the groups once, and its counts stay with the driver | Tracing again, perhaps through the archive |
| Searching a stretch of time at a time, to bound memory | No. A search that outgrows its room gives way to windows | Each stretch would list all the older taint again |

The merged sweep, with its sieve, last ran in the parent of `a58cbe2`. The tests keep a plain one as their oracle.

## The targets

Unless it says otherwise, each row is three nodes on two cores each of 3-core virtual machines with 12 GiB, beside the mix at 30,000 changes a second. A round trip was 2 to 3 ms.
Like machines differ in speed by up to a factor of two, and each run of the drill is a single one. **The staff's gates were missed in every run, as they are by the release on these machines.**
Every run of `long` whose report was read found no wrong answer. They used builds from `a58cbe2` to about `fa8a269`.

| Measure | Must reach | Measured | |
| --- | --- | --- | --- |
| One bad change, after 83 million others against after 1.5 million | 2× | 0.92, 1.05 and 0.89 s against 0.79, 0.72 and 0.63: 1.3× | Met |
| 30,000 bad changes, the same | 2× | 1.43, 1.62 and 1.87 s against 2.14, 1.83 and 1.61: 0.9× | Met |
| `long`, against the release's 325 s | 6× | 20.6 s, of which the plan 15.0: 16×. Its own gate is 28 s | Met |
| `--spread 10`: for each tainted key, 2 million bad changes against 200,000 | 1.5×, in bounded memory | 638 s for 22.0 million keys against 69.9 s for 2.25 million: 0.93× | The time is met. See below for the rest |
| `long` on 12 nodes against 3 | 2× | 15.6 s, of which the plan 11.5: 1.3× | **Missed** |
| A chain of 1,000 hops, after 83 million changes | 10 s | 11.5 s, of which the plan 10.2 | **Missed** |
| With 200 old rollbacks, a late write's mark | 10 s | 0.7 to 1.6 s, five writes | Met |
| With 200 old rollbacks, a new undo of 30,000 against with about 20 | 1.5× | 1.59, 1.87 and 1.94 s against 2.14, 1.83 and 1.61: 1.0× | Met |
| A prefix of 2,111 keys, at 110 million changes | 1 s | 0.32 to 0.47 s; idle, 0.16 to 0.39 | Met |
| A summary by actor and hour, the same | 3 s | 1.0 to 1.7 s; idle, 0.9 to 1.1. An earlier build at 122 million took 0.9, 1.3 and 3.3 | Met, but for that run |
| An undo of 30,000 with older history archived, against with none | 1.5× | 0.93, 0.48 and 0.53 s against 0.42, 0.53 and 0.44: 1.2× | Met by the median |
| The index, for each change | 2 µs; 10 bytes | 0.48 to 0.59 µs; 2.1 to 2.8 bytes | Met |

- **The mix did not keep its rate beside `--spread 10`.** With 30 million records it was uneven before the undo. During the small undo it averaged 16,000 changes a second, and during the large one it was mostly under 4,000 until the list was read, and 16 million were dropped. We did not find the cause.
  Resident memory rose from 4.5 GB to 10.4 of the 12, which leaves little page cache. Late in the run the live heap was 1.3 GB, of which keys took 0.47 and marks 0.38. Keys are bounded, and marks are not.
- Of those 638 s, the plan took 223, the real pass 245 and the list of 20.5 million conflicts 169. The two runs were on different machines. Both missed the drill's own gate for the undo, at 3,137 targets a second against 3,185, and 2,862 against 5,324.
- The small undos were timed from a shell, through the command line. One that matches nothing takes 0.65 s that way, which flatters their ratios. Less that, the 30,000 are still 0.8×, and one change is 0.27 s against 0.07.
- In the three-node `long`, the small undos and audits ran in its last 100 s. Its worst p99 for a save was 961 ms, against 208 in the run of 29.1 s, and 39,000 changes were dropped.
- The mix that ran beside the undos after 1.5 million changes had a tenth of the records.
- The last two rows are benchmarks on one shared machine with no traffic. The archived case made no request of the archive, as the good values were in the live state.
- An idle plan of `long` took 3.7 to 5.1 s while the scrub ran, and 4.5 to 5.9 s in the half minute before. So the scrub, which had tripled an undo, no longer shows. That is the scheduler's doing.

```sh
recant drill --profile long --rate 30000 --job-sessions 32 --seed 1
recant drill --profile long --records 30000000 --history 50000000 --bad-changes 2000000 --spread 10 --rate 30000 --job-sessions 32 --seed 1
go test ./internal/archiver -run '^$' -bench UndoOfRecent -benchtime 1x
go test ./internal/rollback/trace -run '^$' -bench Spread -benchtime 1x
```

## What each change gains

**The move itself gained nothing on three nodes.** `long` took 29.1 s with it, against 29.6 to 46.9 before. The 20.6 s came with the new scheduler, on the same machines, and we did not separate that from the changes below.
Of `long`'s 19 s of CPU, 6 go on later changes of tainted keys, 5 on readers and 5 on deciding. The trace's reserve is 0.4 cores a node, so 13 s of CPU is 11 s by the clock.

| Change | Gain by itself |
| --- | --- |
| Large saves stay packs past the 24th | At `--spread 10`, one window's save as loose rows took three minutes. The windows after it took about 8 s each |
| Windows that grow, up to 64 MiB a group, while they take many rounds | With 8 MiB, a dense trace on a busy cluster used a quarter of its reserve and passed about 70,000 changes a second. With 46 MiB it passed 240,000, on a build whose scheduler had changed too |
| Keys read back in one pass over the rows | With room for all, half and an eighth of 4 million keys: 5.5, 7.5 and 9.7 µs a key. With 1 million: 4.4, 6.4 and 6.1. So there is a slope, and no cliff |
| Windows' memory is reused | Growing their slices was 2.8 s of the 22 s that five undos of `standard` took. The gain was not measured alone |
| A plan lists its targets for its real pass | Not measured. It matters only for a selector that no index serves |
| One radix sort, for the store's layers too | 14 ms against 24 for 125,000 rows |

## The undo in `standard`

Both builds ran in turn on six cores of one 8-core virtual machine, at 20,000 changes a second. The old one is `54f3ef5`, so the scheduler and much else differ too. The CPU is that of tracing and of listing
conflicts on all three nodes, in a profile of 20 s from the first undo, divided by the undos in it.

| | Before, two runs | After, two runs |
| --- | --- | --- |
| The first undo, s | 2.4; 3.1 | 2.7; 2.9 |
| The first five together, s | 19.1; 21.3 | 11.7; 12.6 |
| CPU for each undo, s | 3.2; 2.8 | 2.4; 2.1 |
| All the servers' CPU for a change, µs | 229; 234, with five undos | 240; 238, with seven |

Quicker undos leave less history for the later ones, which is a part of that gain. The first build of the new design was dearer than the old, 22.0 s against 19.8 for five undos with their lists and keys, until windows reused their memory and
lists passed over unlisted keys.

## Old rollbacks

An ID is a digest, so records are not in time order. Each group now has a row for each, named by its time, and one row that lists its unfinished tasks, and one for the rollbacks that may have open conflicts there.
A table can drop rows only in bulk, which is why those are one row each. All are derived: a group that lacks them, after an upgrade or a split, reads everything once. A list of 233 rollbacks took 0.45 s.

## Wrong guesses, and bugs

- We expected the driver to be what held `long` back. It was the budget.
- We took a window's cost for its CPU time. On a busy node it is its rounds, each of which waits for the slowest group's turn.
- The limit of 24 packs was a second cliff behind the first. Only a run at full size, with leaders moving, reached it.
- A plan's list of targets names versions that a restore into more groups gives to a sibling. The real pass then failed for ever. The tests of old data caught it.
- A plan's checkpoint at its cut was raised and not overwritten, so an heir could keep its parent's counts and the targets were counted twice. The simulation caught it.
- A step that was dropped left the keys that it had read back in memory, past the bound.
- Every scan must be judged against what a search has found, and not against the saved spans. A saved key may look tainted only because the search has yet to reach the change that cleaned it.

## What is left

[Later work](undo-at-scale.md) took up the first two.

1. Twelve nodes. We have no profile of that run. Every group is sent every tainted version and walks its own index for them, so that part grows with the groups. Filing postings under the key that was read would cure it.
2. Why a dense undo takes so much from the mix when the records do not fit in memory, and a bound for marks.
3. A hop costs 10 ms there. Of the CPU in a round, over a quarter opens the index's files, and a quarter reads the group's share from its rows.
4. A search that gives up has first filled its room. With 200,000 bad changes and `--spread 10`, a node's resident memory rose by 2.2 GB, with a cache of 3 GB. Its cost was known to be too high much sooner.
5. Packs are never merged, so a look-up seeks once for each 400,000 spans in its group.
6. A plan's `brings_back` still reads every rollback's record, and the preview after `long`'s plan takes as much CPU as the plan.
