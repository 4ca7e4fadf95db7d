# Repair in bulk

## The problem

In a trial policy application, a bulk merge settled 17% of an undo's conflicts, and the rest took 2,749 single calls. Running the corrected job did not help: its writes
were built on tainted versions, so they left the conflicts open and added more.

## The design

A write names a rollback in `resolves`. The node that was called brings the trace up to the present once for the whole call, and asks each group about its keys. It attaches a
*finding* to each write: the key's version, whether it has an open conflict, and what any resolve of it must read. The leader checks only that the key is still at that version,
and otherwise judges the write like any other. So conditions, retries, suspensions, locks and indexes need no second path.

| Question | Choice | Why not the other way |
| --- | --- | --- |
| Where is a refusal given? | By the leader, from the finding | Only it knows whether an earlier attempt succeeded. A resolver's repeat would be refused for the conflict that it had just settled |
| A transaction's keys that have no conflict | Are resolves too | Every member reads what the others replace, so each would be a new conflict |
| `overwrite`, `unconditional` | Refused | A resolve promises that somebody saw the version which it replaces |
| A repair that declares another tainted record | Accepted, and not flagged | A job that reads a batch or a scan declares all of it, and could never settle anything. The price is that the caller must repair sources first. That [hid bad values](bugs/resolving-write-hides-bad-value.md), and is now refused |
| Who reads a file? | The command line and the console | A job on the nodes would need stored uploads. Conditional writes already make a second run safe |

Those were decided by reasoning; the other ways were not built.

## What the first version got wrong

It passed its own scenarios. Then the specification's model was given random repairs, and 21 of 30 histories failed. Until then a resolve had read only what Recant chose for it.

| Wrong guess | What happened | Fix |
| --- | --- | --- |
| A resolve's older versions are first among its reads, oldest first | A caller declares them in any order, and a transaction sorts them by key. Another rollback's trail then leapt to the wrong version, or not at all | The trace orders them, in `Change.Suspects`. That left 2 failures in 58 histories |
| A tainted version of the resolve's own key was drawn on | It could come from a declared scan of the past, whose verdict depends on the other keys in it | Only a declared read leaps |
| A drawn version exists | A caller may name one that never was, or another key's | Such a read does not stop a merge. The model took it for one off the line, and was corrected too |

After those, 149 of 150 passed. The other matched [a bug in undoing units](bugs/undo-skips-groups-without-transactions.md), whose fix that build lacked.

A model tester killed nodes and the command during files of up to 3,300 rows, and found none settled twice or torn. It did find that a second run asked for each settled
conflict's detail in turn, at 30 rows a second. It now reads the records in batches.

## Speed

One run each, on three nodes that shared six busy cores, with a load average near 95 on 32. Each key had one later edit, and none was linked.

| Conflicts | `conflicts list --values` | `--from-file` | The same file again |
| --- | --- | --- | --- |
| 10 | 0.05 s | 0.11 s | 0.09 s |
| 3,000 | 1.8 s | 0.35 s | 0.30 s |
| 100,000 | 65 s | 9.5 s | 3.4 s |

The list is the slow part. It makes two calls for each conflict, and four conflicts at a time, since each may hold four values of 1 MiB. One call for each group and page would be the next step.

A plain write gains two empty fields and a few comparisons. In `BenchmarkWork/small`, three runs each in turn on that busy machine, a change took 13.1, 9.3 and 10.8 µs of CPU before, and
10.7, 10.2 and 10.9 µs after. Judging took 2.80, 2.32 and 2.75 µs, and then 2.78, 2.83 and 2.85. That noise would hide a few per cent. Allocations and stored bytes are the same, and the bytes allocated rose by 2.5%.
