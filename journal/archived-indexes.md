# What indexes archived history

## The problem

For each archived change, a replica kept 1.9 bytes of rows and 3.4 of the index of reads. At Harbor that is 0.8 TB a machine a year. The aim was 0.5 bytes.

## Choices

Only the chosen options were built.

| For the rows | Verdict |
| --- | --- |
| One row for each name and segment | Most people are in most segments, so an audit of one would read all change records from the archive |
| A fourth kind of bundle | With the archive down, a node could no longer tell that an actor has nothing there, which a recent `all_time` undo needs |
| **Pack them in place** | Chosen. Answers are the same, and replicas need not agree on when |

| For the index of reads | Verdict |
| --- | --- |
| Delete it | The first trace of an old change, or summary of a year, would read all change records from the archive |
| Keep only the counts | With 40,000 people they are about 0.5 bytes a change by themselves, by arithmetic |
| **Upload each part, and keep its totals and hashes** | Chosen. It is derived, so no log lists it, and a lost one is built again |

## Results

`go test ./internal/store -run '^$' -bench LeftOnDisk -benchtime 40000000x` has the mix's actors and reads. One run, on an overloaded machine:

| For each archived change | Before | After |
| --- | --- | --- |
| Rows, bytes | 1.93 | 0.33 |
| Index of reads, bytes | 3.39 | 0.06 |
| The work, once on each replica | | 0.35 µs |
| Listing one person's blocks among 34 million changes | 0.16 ms | 81 ms |

Those are some 40 blocks, each a request to the archive. The rows follow the share of changes that people make, which is 5% here.
A search for an old version's readers now waits for about three requests for each part. That was not timed.

## What healing made hard

A replica takes each reply of rows from any peer, and peers pack at different times.

- A packed row has the key of its **last** block. A reply ends just after the last key that it sent, and not at the next one, which another peer may have rows before.
- A packed row from beyond the short copy would be overwritten when the replica applied that block. The peer sends those unpacked.
- A replica may get packed rows for segments that it still holds, so the scrub reads both forms.
