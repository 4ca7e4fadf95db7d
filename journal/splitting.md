# Splitting groups while they serve

## Problem

A cluster that was made with defaults on three nodes, and grown to twelve, left six leading nothing. The only cure was [a restore into more groups](more-groups.md), which
stops writes and voids every token. [architecture.md](../docs/architecture.md#groups) has the steps of a split. This page has the reasons.

## What an heir's history is

Only the last option was built, so the others' costs are reasoned.

| Option | For | Against |
| --- | --- | --- |
| Copy each heir's own changes into new files, in the background | No reader changes, and disks are relieved | It reads and writes all history, and with an archive that does not fit on the disk. Every chain starts anew |
| Keep the parent as a read-only group, and start heirs with only the live state | Nothing is shared | A key's versions would cross groups, and so would every read of the past, revert and trace |
| An heir's history begins with all of its parent's | Files are linked. Chains, checkpoints, backups and bundles go on unbroken | Readers must skip the siblings' changes, and an heir that moves takes them along |

The skipping turned out to be one line, in the one loop that decodes change records. The index of reads is derived through that loop, so summaries and traces follow.
Heads are divided, so scans need nothing. Hashing and backups use another loop, and see everything.

## The order of the steps

| Question | Chosen | Rejected |
| --- | --- | --- |
| Which comes first, the seal or the layout that routes to the heirs | The layout | With the seal first, a control group that lost its majority just then would leave the shards with no group at all |
| What the seal is | A membership | A new kind of entry. Memberships are already in checkpoints, copies, polls and tombstones, so an old disk hears of the seal with no new code |
| Whether a new heir is doubtful | Only if its parent's incarnation is not the one in the seal | Always: that is safe too, but then all three nodes must be up for the heirs to start |
| Where an heir's log begins | At the seal's index and term | At 1. An editor's turn carries a term, and an heir's could have matched its parent's |
| When the parent is dropped | Once every usable node has the heirs | Once a majority has. The third would need copies, and until then the heirs could not bear a second kill |
| What a call to an ended group does | It fails, and its caller plans again | Mapping it to the heirs in the router. Only the caller can divide a request and merge the replies |

A range never changes, so a stale plan fails and cannot be short. Reading the callers found three that mixed two layouts: the test of whether a replica holds a key, which would
have held none just after a split; an audit's division of its keys; and the sign-in follower, which kept its groups from the start of the process.

## When to split

Rounds halve all groups, so they stay alike and the planner needs no sizes. A round begins below 1.5 groups a node, which gives a doubled cluster the groups that it would have been
made with. Each move of an heir copies all the history that it shares, so I counted the moves with the planner alone:

| From 3 nodes to | 6 | 12 | 24 | 24, one node at a time |
| --- | --- | --- | --- | --- |
| Split first, then move | 18 | 44 | 118 | 138 |
| Split only when nothing is left to move | 9 | 20 | 35 | 121 |

The second also leaves siblings together, where they share files, and gave every node exactly two groups to lead. The first was a change of two lines, and was not committed.

## How long callers wait

Callers wait from the seal until the heirs have leaders. At first every row was copied in that time. Now a replica copies heads and index rows in the background once
the split is planned, and after the seal only what has changed. `BenchmarkDivide` has a group of 1 million keys and 4 million changes, of which 10,000 come after the background copy.
Its figures are means of three, on an AMD EPYC machine of 8 cores that was also running simulations.

| Change | Before | After | Kept |
| --- | --- | --- | --- |
| Copy the rows in the background | 8.27 s | 0.76 s | Yes |
| Seal the open segments at a split, so that they are linked and not copied | 0.65 s | 0.63 s | No. It was never committed |

Then I grew a default cluster of 3 to 24 under the drill's `standard` load, with rollbacks running. Each column is one run. The first had 12 cores of a machine with far more work than cores.

| | One machine | 24 machines of 2 cores, with TLS, and a client of 8 |
| --- | --- | --- |
| Records, and changes a second | 100,000 and 3,000 | 400,000 and 5,000 |
| Nodes that lead at the end | 24 | 24, with 21 or 22 shards each. The last split came 40 s after the joins |
| A replica finishes its heirs in, ms: least, median, most | 221, 655, 1,146 | 175, 503, 1,396 |
| Violations | 0 | 0 |
| Requests refused as `overloaded` | 0 | 33 |
| Requests that the drill dropped because it was behind | 500 | 0 |
| Staff saves, worst p99, ms | 2,928 | 1,051 |

Both runs **missed the drill's latency gates.** These groups were far smaller than the benchmark's, and I have not measured where their half second went. The candidates are the
parent's checkpoint, the syncs of the heirs' files, the ingest, and the other splits on the same two cores. When 3 machines became 6 at 15,000 changes a second, in another run, heirs took 50 to 243 ms. The drill does not count other errors that its client retried.

## What the tests found

- **A started plan counted some targets twice,** in 8 of the first 400 seeds. A group saved its row at the cut, and ended before its checkpoint. The first heir got that row, crossed the
  cut again, and kept the larger value. The row is now overwritten. The same could have happened in a restore into more groups.
- **A round of 32 splits took over a minute** in the fault suite, at one split at a time on a node. A node now takes one more for every eight groups that it holds, and prepares some while it divides others.
- **A node with an old disk held up the next split for ever,** in 3 of 400 seeds. It looked for planned splits before it had added its new groups.
- **A crash could leave an heir's folder under both its names,** on the test's file system, and the next start then cleared a finished heir's rows.
- I took 35 seeds that ran out of their 20 s for hangs. The machine had five times as much work as cores, and they ended when run elsewhere.

## Limits

- Disks are not relieved of history from before a split, unless there is an archive, though [heirs are kept together](history-after-growth.md). A scan of that history costs each heir what it cost the parent.
- Each heir builds its index of reads anew. Until it has, a trace or a summary of old history reads that history.
- A backup of heirs is restored as it is, and the shared history is read once for each, as it is in a refill. [The disk keeps one copy](bugs/replaced-disk-overflows-after-split.md), which `stored_bytes` counts for each.
- The tables are divided after the seal, so a group with the rows of many large rollbacks keeps callers waiting longer. So does a node that restarts between preparing and dividing, if it is needed for a majority.
- Nothing splits for load or size alone, and groups are never joined.
