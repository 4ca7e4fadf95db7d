# Lookups by field

## The problem

A small policy application kept 136,000 index records of its own, and an undo made 618 of them conflicts. It needed queries by value, whose results a rollback can follow.

## Where the rows are

Each group indexes its own keys, in the fragment that changes them. An index placed by value would need a transaction for each write, or would lag. The price is that a lookup asks every group.

| Rows | Verdict |
| --- | --- |
| `value, key, time` → entered or left | Not built. A lookup of `status = open` would read two rows for every record that was ever open |
| `value, key` → present, or when it last left | Not built. One row for each instead of two, and still without end |
| Current rows that are deleted, and departures by period | Chosen. Three writes when the field changes, and the present costs what it returns. It needed deletion of single rows, which the store lacked |

Periods are 17 s long, and a lookup of the past seeks in each one since its moment. A year has 1.8 million, so the leader folds those over half an hour old into one run.

Rows only name candidates, and each is checked against its record, which the lookup reads anyway. So no write has to read a row, and a build may write too much without harm.
Only a missing row gives a wrong answer, and that is what the daily check looks for. Each replica [makes it for itself](bugs/lookups-trust-unchecked-rows.md).

An index's first moment is in its definition, and each group builds from history back to that. So the groups need not agree on when they began, a restore keeps the past with no rows in the backup, and `since` came free.

Long strings and numbers are rounded to one key beyond the limit. A query's values must be within it, so whether a record is in a range is always exact.

## Which lookups are tainted

| Option | Verdict |
| --- | --- |
| Post each lookup under a hash of its value | It cannot do ranges |
| Ask the index which keys have been in the range | The index may be deleted, or younger than the bad job |
| Read the tainted keys' values from history, and stab the lookups' ranges with them | Chosen. A lookup is a declared scan with a field, so the rounds, the watcher of finished rollbacks, gaps and access checks needed nothing new |

We first meant to keep the tainted keys in a tree by value, updated by each event. But a finished rollback sleeps through edits of keys that are already flagged, so that tree would go stale.
The judge remembers only facts about versions, which never change, and asks each tainted key for newer ones at every step.

An undo of 400,000 patches of the indexed field, on three nodes that shared four cores with other work, once each:

| | Seconds | Nodes' CPU seconds |
| --- | --- | --- |
| No index | 1.7 | 5.6 |
| An index | 2.5 | 8.2 |
| An index, and about 1,000 declared lookups, with more arriving | 15.2 | 50.5 |

## What writes pay

`recant-bench lookups` has jobs read and patch 500 records of 490 bytes. Nodes' µs for a change that moves the indexed field, on three nodes with six cores:

| Rows in memory | No index | An index |
| --- | --- | --- |
| In the B-tree | 17.1 | 45.7 |
| Appended, and sorted by the checkpoint or the first lookup that needs them | 16.8 | 25.7 |

We had guessed 1 µs for a row in the tree. It took about 2.5, nearly all in cache misses, and there are nine rows on three replicas.

## What lookups pay

The first lookups took 9 to 13 ms on an idle cluster. Each reply's token was the node's clock, so the next cut cost every group a barrier, as [audits](quiet-cuts.md) once did. With the exact token they took 2.9 ms. Scans now get that token too.

## Against the targets

The aims were a p99 of 10 ms for ten rows among ten million, and 15% on writes. [The manual](../docs/lookups.md#speed) has the runs.

On three nodes, writes miss theirs. A change took 18.9 to 26.8 µs with no index, about 4 more with an index on another field, and 8 to 10 more if it moved the indexed one.
Those records are small, and the field is near their end. On 48 nodes the difference was within the runs' spread.

Straight after a load of ten million, lookups missed theirs by far. The nodes used three cores with one caller, and a profile showed the scrub that follows a start, checkpoints and compactions.
The benchmark now waits for those to end. With two million records, the p99 was 6.4 ms for one caller, 12.3 for eight, and 16.9 for eight beside 10,000 changes a second, in one run each.
