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
