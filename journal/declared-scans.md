# Declared scans and read sets

## The problem

Tried as an application developer would, a rollback reached "0 open" with wrong records left. Neither editor could scan. A caller who declared every version
that a scan gave still missed a wrongly deleted record, as scans hide deletions. And a web tier had nothing to carry from the request that showed a record to the one that saved another.

## What is stored

A scan is `prefix, after, through, as_of`. The usual half-open `[from, to)` was rejected: the end of a prefix need not be UTF-8, so it cannot go in JSON, and a check
of a token's scope would have to find the prefix again. With these bounds a page's range is just the cursor that it was given and the one that it returned.

Expanding a scan into versions when it is written was rejected too. It would read 100,000 keys on every shard for one write, and store them.

A read set is not signed, unlike a cursor. It claims nothing that a caller could not declare outright, and unsigned it outlives a change of keys or a restore, and
the Go client can make one from the records that it has. So a batched read does no work for it. A snapshot of over 1,001 versions can never be declared, so its set
says only that, and the write is refused.

## The trace

The sweep's table holds hashes and no order, so it cannot answer "which key in this range was tainted at that time".

| Option | Result |
| --- | --- |
| Walk the saved rows in the range | Not built. The unsaved spans are not there, and after an undo each scan would walk every key that is clean again |
| A persistent tree, with a root for each moment | Not built. Exact in O(log n), but it copies a path for each change of taint |
| A treap of keys, each node with the first and last moment at which anything under it is tainted | Chosen. A search among 20,000 keys visits under 200 nodes in a test |

The treap's bound is not strict. If keys that were clean again by a moment alternate with keys tainted only after it, a search at that moment visits them all.
Answers are remembered, so a job that declares one old scan on many writes pays that once.

The figures are from `go test ./internal/rollback/trace -bench Scans -benchtime 1x`, on three shared cores of an AMD EPYC. Keys come in random order, the worst for the treap.

| Claims spoiled and undone, with as many scans | Changes a second |
| --- | --- |
| 10,000 | 467,000 |
| 100,000 | 373,000 |
| 1,000,000 | 153,000 |

The first version indexed every unsaved span once any scan had been met. We guessed 1 µs a span, and it took 10: a million targets, with scans only of a few rate tables,
took 10.8 to 13.4 s. Indexing only the scanned prefixes took 0.9 to 1.2 s. But each new prefix then costs a pass over the backlog, so past 16 the index takes everything, as before.

Naming `because` needs the key's version at the scan's time, which spans do not hold. It is the newest that the sweep has seen, unless the key changed between the scan and the save. Only then is its group asked.

## The editors

An editor declares a scan up to the last record that it has yielded, not to the end of the page that it has fetched. A function that stops at the first record is not flagged for the thousandth.

A read of the past is declared, but is not what a save is conditional on. Otherwise an edit that copies an old value back would lose its race on every run, until its time ran out.
