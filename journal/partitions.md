# Partitioning a prefix

## The problem

A key's shard was a pure function of the key. Hashing only a braced part moves keys, so it can be turned on only where there are none, and every node, client and tool must then agree on where a key lives.

## Choices

| Option | Verdict |
| --- | --- |
| Always hash the braces | Stored keys with braces would be lost, and a shared `{id}` would make one shard hot unasked |
| Put the prefix in the layout, and wait for every node to have it | One node that is down blocks it, and one that returns still plans a call before it has heard |
| Send the caller's count of partitions with each call | A call can be planned under one layout and sent under the next |
| **Each group lists the prefixes in its own log, before any takes a write there** | Chosen. The group that is wrongly asked can tell from the keys, and the caller plans again as after a split. Splits, the trace, backups and recoveries go by the same row, which a history can never be without |

The groups first claim the prefix and then settle it. A key never ceases to have existed, so the outcome follows from the claims, and no decision is stored.

A rejected write leaves a row about a key that never existed, so an empty prefix can still have rows in the old place. A split would have called those damage, and now falls back on the whole key's hash.
A recovery whose layout had lost the partition refused half of the writes there, until a repair step joined the groups' lists.

## What jobs gain

48 nodes and 96 groups as processes on one machine. Jobs read and patch 500 neighbouring keys, at 3,000 changes a second. Two runs each, for one change:

| Records a partition | Syncs | Packets | Nodes' µs |
| --- | --- | --- | --- |
| None | 0.39, 0.42 | 1.60, 1.63 | 301, 266 |
| 10 | 0.31, 0.29 | 0.92, 0.90 | 188, 148 |
| 100 | 0.074, 0.078 | 0.28, 0.19 | 74, 46 |

The aim was 0.05, and it is missed. Neighbouring customers still hash apart, and 50 of them reach nearly every node. By these figures it takes about 200 records to a partition, or else placing neighbouring partitions together.
