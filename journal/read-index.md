# The index of reads, stored counts, and shared reads

All figures are from three cores of a 32-core machine whose load average was 35 to 85, with files in memory, mostly in single runs.
Byte counts repeat. Times moved by up to half from run to run. `docs/storage.md` has the commands.

## The problem

A trace read every change since its first target. [The first index of readers](tracing.md#the-sweep-against-an-index-of-readers) lost because each
write paid 3.5 µs and 6 to 13 bytes for rows in Pebble, and because dense damage was read at random. At 100 million changes an audit of a prefix with 2,111 keys
took 25 s, and a summary 35 s.

## The roofline

To be off the write path, a builder must read the change records again: 0.12 to 0.2 µs a change here. Sorting and merging 0.53 reads a change adds about 0.1.
A posting needs the gap between sorted nanosecond versions, about 20 bits, and a block's number, about 15: 2.3 bytes a change.

We measured 0.40 to 0.52 µs and 2.1 to 3.1 bytes, counts included, before totals were added. Of the builder's time, about two fifths is reading records, a third sorting and writing postings,
a seventh counting, and a tenth merging. A radix sort would save about 0.06 µs, and was not worth a second sort in the tree.

## Decisions

Only the chosen options were built, unless a number is given.

| Question | Chosen | Rejected |
| --- | --- | --- |
| What a part covers | A range of versions, of 512 blocks | A sealed segment. The open one would take up to 80 ms to index when an undo starts, and parts would depend on how files are cut, copied and archived |
| A reader's place | Its block | The change itself: a byte more for each read, and a rate table that every change reads could not shrink to one posting a block |
| Versions | Exact | Fewer low bits. A batch's versions are neighbours, so each tainted one would bring in the readers of hundreds |
| What is not indexed | Whoever needs a range builds its part, and keeps it | Scanning it. A chain of 1,000 hops would scan it 1,000 times. The same rule serves the newest changes, old history, copies and bad files, so there is one path to test |
| Builders at once | No lock; the loser's work is dropped | A lock. Its holder waits for a slice of the budget, and its waiter may hold the only one |
| Trusting a file | The hash chain at its end. The newest part that matches vouches for the older | Deleting the index at each copy, which would read all history again after every long absence |
| Open files | Opened for each look-up | Kept open, which needs counts of references and grows with the groups |
| The background's class | The trace's | Upkeep, whose reserve of 0.5% is less than the builder needs at 75,000 changes a second |

A look-up that finds nothing takes 0.09, 0.13 and 0.12 ms in groups of 0.17, 1.7 and 17 million changes. A block with a hit takes 18 to 36 µs, as all its 130 records are decoded.
When nearly every block has one, the look-up takes 1.7 to 2.3 times a plain scan, which we put down to its binary search for each read. A filter in front of that is the next step.

Filing postings under the shard that was read was not built.

## Prefixes

The limit of 256 keys in a group was a cliff, and any other constant would be one too. A group now reads history, lists keys as it goes, and turns to following them once it has
read in vain for as long as that would take. A posting for each key would have doubled the index.

We guessed that a key costs 16 changes, and then 128. It is about 15 µs, or 64.

Every page began on all the keys again. Keeping the versions found took a prefix of 20,000 keys from 26 to 5.5 CPU seconds at 100 million changes, and changed little for 2,111 keys (0.47 to 0.45).
The larger prefix costs as much at 10 million changes, where we think each page's range ends before the group would turn, so that it reads everything.

## Summaries

| Step | CPU s at 10 million changes | At 100 million |
| --- | --- | --- |
| A page of counts for every 512 blocks | 2.0 | |
| Tallies bounded by bytes, and parts sent unsorted | 1.9 | 12.7 |
| Totals in parts of 32 times that size | 1.4 | 3.6 |

- Harbor's 40,000 staff and 600 jobs were just over a tally's 40,000 names. Sorting to drop the rarest was nearly half of the counting, and made the counts inexact. Curing that left the profile, but hardly showed in the total, on busier cores.
- We expected 0.15 µs for each count added. It is over 1 µs: a Go map of strings misses the cache three times, and slices take turns.
- Staff edits hardly repeat within 60,000 changes, so pages of counts are only about twenty times smaller than history. Adding them up by hour would gain little, since a person seldom edits twice in an hour in one group. But a summary does not cross its dimensions, so totals keep names and hours apart.
- The first totals were built only from pages of counts. One quiet stretch with no page would have left a whole part without totals, so they now read such gaps.

The last run took 4.1 s by the clock, on cores that compilers were using too. On a cluster of its own it [later took](groups-trace.md#the-targets) about 1 s. What is left, by its profile:
a flat table with names inline for the tally, and no hedging for counts, whose times vary by query and which seem to be done twice in about two calls of five.

## Shared reads

A change's bytes must rest only on its own key, or [a restore could not divide a group](more-groups.md) under old checkpoints.

| Option | Result |
| --- | --- |
| Leave it to compression | The state before. Reads are stored as distances, which differ for each change, and a long list fills a block alone |
| A pointer that the chain hashes | Dividing a group would have to change signed bytes |
| Lists stored apart, under their hash | A fourth column, in copies, backups and the archive |
| **A short form in the log and the column, and the whole record in the chain and in backups** | Built. Each replica still encodes and hashes every read |

| Reads that 83 writes share | Log bytes a change, before and after | Disk | µs, two runs each |
| --- | --- | --- | --- |
| 5 | 152; 47 | 24; 5 | 6.5 to 7.3; 7.3 to 8.6 |
| 50 | 1,142; 59 | 256; 14 | 10 to 13; 8 to 12 |
| 1,000 | 22,044; 312 | 15,048; 189 | 100 to 136; 67 to 69 |

The form is a list of runs, not "the same as", because a write leaves its own key out of a read set. A lender may have been archived, so a Writer fetches reads only for a true repeat of a request.
Requests, messages to leaders and backups still carry the reads once for each write.

## Next

- The index by actor, via, run and rollback could be postings too, under a hash of the name. That would take its rows out of Pebble and off the write path.
- Parts for archived history could go to the archive. They are read through an `io.ReaderAt`, two pages to a look-up.
- Sparse hits are read one at a time. On a cold disk they should be asked for together. Nothing here was measured cold.
