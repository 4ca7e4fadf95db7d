# Summaries and the change feed

## Counting in bounded memory

Actors are few, but runs and field names are whatever writers choose, and a record may use IDs as its field names. The options were
only reasoned about; the chosen one has a property test against exact counts.

- Count the first N names and lump the rest. The bad job that started this morning would be in the lump.
- Misra-Gries. It subtracts from every count when it overflows, so even the largest becomes inexact.
- Chosen: drop the rarer half on overflow, and note the largest count dropped. A name that was never dropped stays exact, the others
  carry their own bound, and tables from different groups can be added.

On three nodes sharing six cores of an overloaded machine, 3.6 million changes took 4.0 s to count by actor, run and hour. Counting
400,000 of them by field as well took 15.6 s, since that reads two values for each. Stored deltas would tell which bytes changed
without the second read, but not which field those bytes are in; that was not tried.

## The feed

A subscription on each group would be quicker to notice a change, but causal order needs a point that every group has passed, and a
subscriber would be state to move at each failover. An audit's cut is already such a point. So the feed is repeated audits, and costs
a delay of up to 250 ms and an empty entry in each quiet group for each look. The subscription was not built or measured.

## After a split

Each heir has its parent's whole history, and built its own index by reading all of it. After 6 groups became 512, that was 85 readings. With 5.5 million changes, the
first summary took 29 s where it had taken 0.03, and the second 5.4 s. The first undo would have had to wait for the same work.

| Option | Verdict |
| --- | --- |
| Siblings on one node share one reading | Only reasoned about. It still reads all history, and gains at most half when a cluster doubles, which is the usual case |
| Counts for each shard | Only reasoned about. They would be nearly as many as the changes |
| One heir is marked at the split as the owner of the parent's counts | Only reasoned about. A recovery can leave siblings with different histories, and the counts would then be wrong in silence |
| Heirs link the parent's index and remember their ancestors. Each summary works out who counts what | Built |

A summary first asks every group for its ancestors, each with its last stamp and hash chain. Neighbours that agree on one have the same changes up to there, so the first counts for them all.

| The first summary, in one run each | Before | After |
| --- | --- | --- |
| 440,000 changes on three nodes, after 6 groups became 512 | 4.0 s | 0.27 s |
| 990,000 changes on one node, after 1 group became 64 | 3.4 s | 0.02 s |

The run of 5.5 million was not repeated, as the split took its folders from 2.6 GB to 30. Each heir copies its parent's open segments.

The costs:

- One more round for each summary.
- Where heirs disagree, no stored count fits, so each run of agreeing neighbours reads that ancestor's changes, at every summary.
- An heir's index also lists its siblings' readers, so a trace may read blocks in which it has nothing.

Splits made in format 2, and restores into more groups, leave no ancestors, and work as before. An audit with no filter still has each heir read all that it inherited.
