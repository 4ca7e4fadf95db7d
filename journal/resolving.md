# Resolving conflicts

## The problem

A large undo leaves some 600,000 conflicts. They have to be counted by later actor and field, filtered,
and merged in bulk, and a read has to say when a record has one. The trace knows which keys are
conflicts, but it lives in one group. Actors, fields and values are in each key's own group.

## Where a group learns its conflicts

Three options. Only the third was built, so the first two have no numbers.

- The rollback's home streams entries to the groups for each request. Nothing more is stored, but every
  count and every job reads the whole trace on one node, a slow group holds up the stream, and a read
  still has nowhere to look.
- Each group keeps one mutable row for each conflict. That cannot answer as of the moment that was
  reviewed, and a deposed writer needs a fence.
- Each group keeps a copy of the trace's own rows, for keys that have ever been listed. Those rows never
  change, so delivering one twice or late is harmless, and they answer for any moment.

The copy costs a replicated row for each conflict and another for its resolve. Filing 600,000 took 3.5 s.
It starts when the trace is saved and completion does not wait for it, though it does share the budget
with whoever reads the list just then. We did not measure that effect.

## Why a job needs no second look at the trace

A key's conflict depends only on the versions that the key has, and a version's taint is fixed when it
is written. So if the newest version is still the one that was reviewed, so is the conflict. That one
comparison, under the write lock, is the `as_of` rule and also the guard against resolving twice: a
resolve is itself a newer version. The cursor is there to keep the counts exact.

## Counting by actor and field

Measured with `BenchmarkResolve` at 600,000, once each, on a machine with a load average of 60 to 90. The
million-conflict run that followed was no slower at its first grouping, so the noise is as large as some
of these differences.

| Version | First grouping | Again | Merge |
| --- | --- | --- | --- |
| Profiles remembered by head version | 25 s | 5.2 s | 26 s |
| Heads remembered too; no merged value built for a profile | 16 s | 1.8 s | 20 s |

We had guessed that reading values was the whole cost. In the profile, building merged values that nobody
wanted was a quarter of the examining, and looking up heads was most of a repeat. Heads are now kept up
to date by reading the group's recent changes in order.

The first grouping stayed slow, until the changes in the next section brought it to 4 s. Computing profiles in the background after every rollback would hide
that, at about 30 µs a conflict whether or not anyone asks, and storing them would survive a failover
but go stale with each edit. Neither was tried.

The first version also read a hot key's whole line for each page of its detail. Now only the first page
does, and only 200,000 changes of it.

## At the peak

Those figures were for small records beside light traffic. In the standard drill at 60,000 changes a second, 67,000 conflicts took
15.4 s and 135 µs each, which would be over two minutes for 600,000. Two thirds had changed by the time that their turn came.

| Step, one run each | Seconds | CPU for a conflict |
| --- | --- | --- |
| Before | 15.4 | 135 µs |
| Look at the head first; compare equal members instead of scanning both; one row for a chunk's skips; packed dockets | 6.0 | 54 µs |
| Decode a copy once for the versions that share it; 293,000 conflicts on overloaded cores, 57% changed | 29 | 33 µs |

The first step feeds on itself, as a quicker job meets fewer changed keys, and so has more to read. The last row's time says
only that the machine was busy.

Two later changes were not measured alone. A conflict's values are read into buffers that the next one reuses, since garbage
brings on the collector. And filing runs on the rollback's share of the budget: on an export's, a merge waited 3.5 s to begin.

A delivery of over 8,192 rows is now a pack in each docket, made by the group that receives it. Unlike the trace's packs, it is
listed from its first block. Otherwise a leader elected in mid-delivery would not find the conflicts that its predecessor had marked.

## The mark on reads

Only reasoned about: a bit in the stored record would mean that a flag writes to a key, and a row look-up
would tax every read. Instead the leader holds key hashes.

At first it held a map for each rollback, and a read looked in all of them. After the drill's third undo that was 1.5 s of
77, nearly all cache misses. One map now gives the number of a key's list of rollbacks, behind a filter of one or two bytes a key.
It took 0.4 s of 96 while the three undos ran, against 0.5 of 99 before; the gain is in not growing with each rollback.
A read of a marked key still pays its cache miss.

The price is staleness, and no mark on reads that followers serve. One race needed care: a resolve brings
the trace up to date, which starts a delivery that still says "open". So a resolve leaves a dated
tombstone that only a later delivery removes.

## Two readings of "later change"

In `v b h b`, `h` comes after one target and before another. If it touched a field that only the second
target changed, a merge could restore `h`'s value or `v`'s. We offer no merge there.

## What the tests missed

We broke the code on purpose in two places. Dropping the comparison of versions failed three tests.
Dropping the delivery for a key that another rollback takes off the list failed none at six seeds, so
that case now has a scenario.
