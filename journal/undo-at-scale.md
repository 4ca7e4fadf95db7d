# An undo in many groups, and one that taints millions of keys

Unless it says otherwise, each figure is from alternated runs of `98fae8ab` (before) and `a4a7f46a` (after) on one 32-core AMD EPYC virtual machine. Three clusters ran side by side on their own cores, and the host
withheld 0.4 to 4.6 cores on average. The first run of the old build was stopped after 200 s with no result, so it has two figures, which go with the new build's last two.

## Many groups

A search named every tainted version to every group. With 512 groups that was 91 MB from the driver for 30,000 versions. Each group also counted the decoding as its own cost, so the search
**then gave up, and all history was read anyway.**

| Design | Result |
| --- | --- |
| File each declared read with its key's group, so that taint goes only to its readers | Only reasoned about. [It costs every change](following.md#the-options), to spare a rare undo some megabytes |
| Each node fetches a round's news from the driver, once | Only reasoned about. It adds a round trip, and cannot use the relays of a large cluster |
| **A request that repeats for a node's groups travels once, and is decoded once** | Built |

The undo is a plan, its start and its list, of 30,000 changes under 8 million others that declare no reads. The scrub ran beside it.

| | Before | After |
| --- | --- | --- |
| 3 nodes and 6 groups on 6 cores, s | 0.68; 0.44 | 1.15; 0.46; 0.51 |
| 12 nodes and 512 groups on 12 cores, s | 4.8; 2.8 | 1.9; 1.4; 2.1 |
| Their ratio. The aim was 4, and the goal 1.5 | 7.0; 6.3 | 1.6; 3.0; 4.2 |
| The busiest node's bytes over the median's. The aim was 3, and the goal 1.5 | 13; 15 | 2.4; 2.4; 2.2 |

What is left is the same for one change as for 30,000: about 2 s of CPU and 18,000 packets in 512 groups. A profile of a whole undo had nothing over a sixth: Raft's loop, the trace, deciding, probes and growing stacks.
A filter of 512 KiB for each group was 3% of it, and now begins at 8 KiB.

## Marks

A mark took 104 bytes. A rollback that outgrew the room lost all its marks, and every read then sought in its rows: a third of the servers' CPU.

| Design | Result |
| --- | --- |
| Only a filter for a spilled rollback | Only reasoned about. With 5.5 million of 8 million keys in conflict, most reads would pass it |
| 48 bits of a key's hash and a number, in one word | Only reasoned about. Among a million marks, two would collide one time in 500 |
| **A key holds its whole hash and the number of a shared list of marks: 36 bytes at most. Those that do not fit go in a filter, and the rest stay** | Built. The same memory holds 2.2 times the keys, however many rollbacks each is in. A read of an unmarked key among a million takes 52 ns, as before |

This is `long` with 3.3 million records, 220,000 bad changes, `--spread 10` and `--cache 256MiB`, at 20,000 changes a second on six cores. Its 2.3 million conflicts are just past the old cliff. No answer was wrong.

| During the undo | Before | After |
| --- | --- | --- |
| Changes a second | 19,600; 17,900 | 19,600; 19,400; 21,500 |
| Changes dropped in the run | 4,000; 49,500 | none |
| Saves' p99, ms | 258; 1,115 | 45; 18; 22 |
| The undo, s | 30; 31 | 28; 21; 14 |

The gate for saves, which is over the worst ten seconds of the whole run, was missed every time: 373, 156 and 39 ms after.

One run with 5.5 million keys and `--cache 512MiB` was on a machine too busy for its rate to mean anything, and was stopped before its check. Marking reads was under 1% of its profile, and a node's resident memory
rose from 1.0 GB to 1.5 at most. **The trace was 23%,** and over half of that read back keys that it had dropped: it holds 1.7 million there, needs 1.8, and drops all of a group's when it is full. That is the next thing to mend.

## The undo in `standard`

No one large gain showed. At 60,000 changes a second, on a busy machine, seven undos' tracing took 25 s of CPU. Each undo's reverts are traced by all the earlier rollbacks too.

| Part | Share | Now |
| --- | --- | --- |
| Each pass reading its own windows | 25% | The same. A search would cost more, with a tenth of the changes damaged |
| Every node having new changes read for its finished rollbacks | 20% | [Read once](following.md): 5.1 s became 2.1 |
| Saving spans, and marks | 18% | The same |
| Taking events | 23% | Over a quarter of that read changes, to learn whether a revert went past the undo. The key's slot now says that it cannot have |
