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

The aim was 25 µs, and it was missed. Each target then wrote three rows on each replica: its head, its
outcome and its spans. At 3 million, with 32 MiB of cache a node, a quarter of the CPU was Pebble's
compaction and a sixth was head look-ups; the sweep with its saves was 5%.

## No row for each key

A group now writes one row for each chunk, and the list of keys is read from the trace's spans, which
are [packed](tracing.md#packs). That list now waits for the trace, and so needs every shard. Sorting the
chunks' keys for each page, or writing the rows at the first request, were only reasoned about: one is
quadratic, and the other makes the first page as slow as the undo.

The outcome row also told a worker that a key was decided. History says the same: the key has an
earlier target. A Bloom filter of the keys met so far spares that walk for nearly every first target.

| `BenchmarkUndo`, at a load average of 50 to 110 | Before | After |
| --- | --- | --- |
| 300,000 targets, three alternating runs | 34 to 36 µs, 3.7 to 4.8 s | 23 µs, 1.9 to 2.3 s |
| 3 million, the default 512 MiB of cache, one run side by side | 88 µs, 69 s | 44 µs, 30 s |
| 3 million, 32 MiB of cache | No run finished | One run of 129 µs and 107 s; two did not finish |
| The same, with no Bloom filters in Pebble, one run | | 45 µs, 32 s |

The third row was a cliff that had nothing to do with rollbacks. Pebble's share of that cache is 2 MiB, a
table's filter no longer fitted, and every look-up of a head read and checked the whole filter: 43% of
the profile. A small cache now gets no filters. The default one could meet the same cliff once the
filters in use pass 32 MiB, which was not tried.

At 3 million, the largest cost left in deciding is looking up heads that are not cached, about 9 µs a
target. Answering the judge from links instead of change records was not tried: a link does not say
whether its change is a revert or a target.

## Under the drill

A profile of the standard drill's three undos, 830,000 targets in all, had 4.7 s in deciding, 1.8 in pulls and 2.3 in the sweep
and its saves. Applying the reverts on three replicas comes on top. No chunk explained the staff's stalls: the longest hold of a
write lock by a chunk was 23 ms against 31 for a job's batch in the same seconds, and those were threads that had lost their core.
The stalls were the collector and page faults ([main-job](main-job.md)). What we changed here:

| Change | Why | Result |
| --- | --- | --- |
| Each chunk rewrites its fence | The row did not exist, so each chunk searched Pebble for it under the lock | 0.29 s of the 1.83 under the lock, gone from the profile |
| A chunk's heads go through one iterator | With 3 million targets and a small cache, heads were 23 of the 32 s of deciding | Pebble's part fell from 15.6 s to 7.3; the run was no shorter, on a busier machine |
| A chunk is gathered while the last commits | 3 million targets in 6 groups are 2,500 commits in a row | Reasoned; not measured alone |
| Real reverts left out of the decisions row | They repeat history | Taken back: the preview of a started rollback reads them |

The budget is charged for gathering, but not for the work under the lock or for applying it, which together are larger. So an
undo at its floor takes more of the cores than the floor says.

## A repeated write to a rollback's record

These writes are conditional, and are repeated when a reply is lost. We asked whether a late first attempt needs a fence, as an
edit's does. It does not: once any attempt has been judged, the record has left the version to be replaced for good. The harm was the
other way round. A repeat that met its own first attempt reported a race, so its caller read the record again and could pause a
rollback that somebody had since resumed. The change now carries the call's number, and the repeat returns the first result.

## A test that was wrong

The crash tests first caught a rollback half done by resuming it for 5 ms at a time. A pause throws
away the chunks in hand, so under the race detector no chunk ever committed and the set-up never
ended. The time allowed now doubles. The crashes and the checks did not change.

## Chunks in flight

A group proposed a chunk only once the last had committed. Three million targets in 12 groups are 1,250 chunks in a row, and 16 ms for each is the 20 s that the
undo took, on cores that were half idle. Nothing needed the wait: the writer sees its own proposals, and a chunk that follows a lost one finds the wrong cursor. Four
are now in flight. With the [sieve](tracing.md#the-repeated-undo), the standard drill's first undo had decided its keys after 2.5 s, against 3.8 and 4.5.
Other numbers than four were not tried.

The crash tests' 24,000 records were ten commits in a row for each group, so that a pause could catch a rollback half done. One run then found all
the keys decided before its pause. They now have 96,000, which is ten again, and the same checks.
