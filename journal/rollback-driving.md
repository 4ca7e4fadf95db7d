# Driving a rollback

## The problem

A rollback touches every group while writes go on. It must survive any crash, never revert a key
twice, stop when it says that it has stopped, and hold no lock for long.

## Who schedules the work

Two options, only reasoned about:

- Each group's leader finds its own work from an order row, in its own goroutine. That needs a way to
  deliver orders, discovery after each election, and a second way to report back.
- The driver calls each group again and again. A call works for half a second and returns the
  group's tally. Routing already follows leaders, so a worker's crash is just a retried call.

We chose the second. Its cost is that reverts stall while the rollback's own group has no leader.

## Pause and cancel

The first design stored the state in each group. A single number is enough: every work request
carries the version of the record that ordered it, and a group refuses orders older than its
*fence*. Resuming makes a newer version, so it needs no message, and a late fence cannot undo it.
The fence travels on the request that collects the counts. So no reply can say `paused` before every
group has stopped, even if the node that took the pause died halfway.

## Hot keys

Judging walks a key's line, which may have a million versions, so it happens outside the lock. A
`target.Case` remembers the line that it walked, and under the lock reads only newer versions, at
most 256 for a chunk. If that is too few, the chunk is thrown away, the cases catch up outside, and
the allowance doubles. Committing the part of the chunk before the hot key would save little, and
needs a cursor in the middle of a chunk. That option was not built.

## What it costs

`BenchmarkUndo`, on a shared machine with a load average of 28 to 68:

| Targets | Time | CPU a target, three replicas |
| --- | --- | --- |
| 300,000 | 2.9 to 5.4 s in three runs | 37 to 62 µs |
| 3 million | 61 and 69 s | 84 and 90 µs |

The aim was 25 µs, and it was missed. Each target writes three rows on each replica: its head, its
outcome and its spans. At 3 million, with 32 MiB of cache a node, a quarter of the CPU was Pebble's
compaction and a sixth was head look-ups; the sweep with its saves was 5%.

Looking up each target's outcome row, to see whether its key was already decided, was 8% of the
profile at 300,000. It is now skipped when the key last changed before the group's first target. The
gain was smaller than the noise between runs.

Not tried: dropping the outcome rows and reading outcomes from the trace's spans. That would remove
one row in three, but the list of keys would have to wait for the trace.

## A test that was wrong

The crash tests first caught a rollback half done by resuming it for 5 ms at a time. A pause throws
away the chunks in hand, so under the race detector no chunk ever committed and the set-up never
ended. The time allowed now doubles. The crashes and the checks did not change.
