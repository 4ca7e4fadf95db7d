# Transactions within a partition

## The problem

A policy is several records. Of 1,000 contended transfers 408 were half applied, and 664 of 862 snapshots showed a wrong total.
One fragment is atomic in the log, but was not for readers: a version is also an address, so its changes have different versions, and an `as_of`, a cut or a page's end could fall between them.

## Choices

| Question | Chosen | Turned down |
| --- | --- | --- |
| Which keys? | Those with one braced part, or a single key | Any that share a group today. The next split would break the program |
| What makes a moment whole? | A commit time, the first member's version. The other members keep it in their revisions, which a read of the past walks anyway | The last member's version: a read as of a change would not show it. Looking at the changes just after each moment: a cold or archived block for each read. Summaries and the trace, which count by version, do that only in clusters with partitions |
| The ID? | The commit time and the shard. It finds the members with no index, and each also stores their number. A transaction across groups can put its deciding record at that same address | A digest of the idempotency key, which needs an index row for each transaction |
| How does taint cross members? | Each declares what its siblings were built on, so the trace needed no new rule | Leaving it to an undo by units. Until then a transfer from a bad balance would flag only one side |
| How do they travel? | As one write of their lowest key, so they share requests, messages, fragments and retries | A transaction nested in a `Write`: a message that contains itself has no bound on its depth |

Three things went wrong on the way, each because "the moment before a version" is no longer that version less one.
The trace missed a declared scan that had seen a member above its `as_of`, which a test showed. Reading the code found the other two: a conflict's "before" would have shown the bad value, and the console's timeline would have ended at a member.

## Figures

`recant-bench transactions -server-cores 0-5 -duration 5s`: conditional patches of 500-byte records, four to a customer, with customers drawn from Zipf 0.99 within each caller's own. The two ways take turns on one cluster. The machine's other cores were busy, and neither withheld time nor the callers' CPU was recorded.

| Calls | Plain writes a second | In transactions | Ratio | Nodes' µs a change, plain; in transactions |
| --- | --- | --- | --- | --- |
| 32 callers, 500 writes each | 394,543; 366,403; 365,667 | 278,940; 275,549; 278,659 | 71%, 75%, 76% | 11.6 to 12.8; 16.4 to 17.5 |
| 1,000 callers, 4 writes each | 278,527; 237,725; 229,051 | 202,263; 235,541; 133,964 | 73%, 99%, 58% | 14.2 to 14.8; 17.6 to 25.4 |

About half of the difference is the index of reads, 12% of a node, since the plain writes declare nothing and each member declares three reads.
With 64 callers of `Transact` racing over Zipf 0.99, turns held the runs to 1.00 a commit, and the busiest customer to 217 commits a second, as each waits for the last one's commit. That customer held the whole to 2,621.

Plain writes have the same bytes in the log and on disk, and the same allocations, in `BenchmarkWork/harbor`. Judging took 457, 498 and 538 ns before, and 467, 493 and 499 after.
Short runs of `standard --peak` could not resolve 2%. Each cell has thousands of changes a second, with the drill's own µs for a change:

| Machine | Before | After |
| --- | --- | --- |
| Shared, old first | 121 (18), 127 (18), 113 (19) | 75 (21), 105 (20) |
| Shared, new first, no time withheld | 106 (20), 104 (20), 100 (21) | 111 (20), 107 (20), 58 (26) |
| Fresh, 38 to 91 core-seconds withheld in each run | 30 (51), 35 (43), 30 (50), 41 (38) | 44 (42), 52 (33), 55 (32), 53 (35) |

## Left

- An audit names its next pages only while equal strides end between transactions, so an export of mixed sizes fetches one page at a time.
