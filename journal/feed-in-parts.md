# A feed in parts

**The problem.** One feed is one consumer's loop of pages, which only just keeps up with the peak.

| A part is | Verdict |
| --- | --- |
| Some groups | A split would move keys between parts |
| The keys with one hash modulo the parts | Every part would read every group's changes, so eight parts would search eight times. A partition would be divided |
| A run of shards | Built. A key never changes its shard. A part asks only the groups that meet its run, and only one at each end has to filter. It also goes on while other shards are down |

The filter goes by the group's own partitions. A node's layout can be behind the declaration that placed a key.

`BenchmarkFeedInParts` follows 300,000 changes on three nodes with 12 groups. These three runs shared 16 cores with much other work.

| Parts | Thousands of rows a second | µs of CPU for a row, with the consumers' |
| --- | --- | --- |
| 1 | 49; 54; 60 | 24; 23; 23 |
| 4 | 158; 160; 160 | 21; 21; 20 |
| 8 | 180; 83; 93 | 23; 32; 28 |

A row costs about the same, so the rate follows the cores that are free. All parts of one token share that caller's part of each node.

A cursor is bound to its part. To change their number, start the new parts `from` the earliest `as_of` that the old ones have finished, and expect repeats.
