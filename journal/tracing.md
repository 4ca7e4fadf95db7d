# Tracing what was built on a bad value

## The problem

The conflict list must be exact, transitive across shards, pageable at a fixed moment, and must take
in writes that come after the rollback. The write path must not pay for it.

## One merged sweep

Three options, only reasoned about:

- An index of readers for each version costs every write another replicated write.
- Each group sweeps its own history and they exchange new taint. A chain then costs a round for each hop.
- One sweep merges all groups in version order. Every read is below its reader, so each change is
  settled when it is met.

We chose the last. It is bound to one core, and its cost follows the history since the first target.

## Spans as the only stored form

A key's state is nine bits, and only changes of state are stored. A revert's span records where the
line goes on, so the line, `because`, the flagged ranges and the `before` version all come from the
spans with no walk through history.

The plan was to save spans and the watermark atomically. That limits a save to one log entry, so a
key's target and its revert would land in separate rows. But spans depend on history alone. Naming a
row by its key, first version and length makes its content fixed, so saves need neither atomicity
nor a fence, and can wait until the pass ends. The model test drops half of a failed save's rows and
restarts the sweep to check this.

## Memory

The plan was a set of fingerprints plus a bounded cache of whole states. In the drill taint spreads
to a large share of all keys, so we expected such a cache to miss on most events, at a row read each.
Instead each key has a 48-byte slot with its present state and three versions. Rows are read only for
a stale read or a revert into the middle of a key's spans. Past 5 million keys the slots give way to
a Bloom filter.

`BenchmarkSweep` (3.6 million changes, 300,000 targets), on a shared machine:

| Version | Changes a second |
| --- | --- |
| A Go map into a slice of slots; plain `append` for the backlog | 1.4 to 1.5 million |
| Open addressing behind one-byte tags; a backlog that doubles | 4.1 million; 2.6 at a load average of 65 |

In the first, half the time was cache misses in the look-up and a quarter was copying slices. The aim
of 5 million was not reached.

## The driver's budget was the bottleneck

The first standard drill, at 40,000 changes a second on saturated cores, took 15, 13 and 42 s for its
three rollbacks. The third swept the longest history. Events came from any replica, which on three
nodes is always the driver's own, so one node's budget (0.2 cores at its floor) paid for all the
decoding as well as the sweep. That cause is inferred from profiled costs. Leaders now serve the
events. We have no before-and-after pair on equal terms: a smaller drill afterwards (120,000 targets
at 30,000 changes a second) took 5.7, 3.4 and 7.8 s.

Its profile showed a quarter of the sweep reading rows back, which we put down to undoing an undo
bringing targets back. The slot now also keeps the state at the key's first span. The effect of that
was not measured.

## Following

Dozens of complete rollbacks, each sweeping all new traffic, would cost about a core by our
estimate. Sharing one feed among them was considered. We capped the cost instead: one step at a time
on a node, then a rest 19 times as long. Following may lag, which costs only the time of the next
reader. It moves only when some group has a change to a record, because barriers and its own saves
raise stamps and would keep it going for ever.

## A wrong guess

We first took "after the oldest target" to mean only a target on the line. That left a conflict
`resolved` when other rollbacks had removed its targets and somebody had edited it since. The API's
independent model read it more literally, and the `trailing` bit now follows that reading.
