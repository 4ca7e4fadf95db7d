# Kits without copies

**The problem.** A leader whose store has outgrown its memory writes a whole kit for each change, and sweeps write it up to 1.7 times more. By arithmetic that was about 5 KB of the 6.8 that [a change wrote](work-by-node.md).
Most of a kit is its copy, which an edit seldom replaces, and which history has already.

## The options

To read a value once, its deltas must lie beside its copy or in memory. So each way to write less adds a read, a write request or memory. The disk takes 10 µs for a request and 1 for a KB.

| Option | Written for a change | Cost | |
| --- | --- | --- | --- |
| **Leave out large copies** | See below | A second read for those values | Built |
| Leave out all copies | See below | A second read for nearly all | Built: `KitCopyBytes` of 1 |
| A kit for every fourth change, and history for the others | A quarter | 1.5 more reads for a value, one after another, which is more than the row above for as many bytes | Reasoned |
| Append each change beside its kit, in room left there | A sector | A request for each change, which costs the disk as much as 10 KB in order. Kits could no longer be found by version, and files would change in place | Reasoned |
| Keep the later deltas in memory | Little | 150 bytes for each key, which is half of those nodes' caches | Reasoned |
| Kits in key order | More | It spares a job's first pass 0.8 reads, and later passes nothing. Order within a part gains nothing, as neighbours lie in different parts, so it is the LSM tree [that lost](live-state.md#what-was-built) | Reasoned |

## The counts

`go test ./internal/store -run '^$' -bench 'Cold$' -benchtime 1x` has one leader with 20,000 of the drill's records, aged in no order, and then 80,000 changes. The log is not counted.

| Versions | The largest copy in a kit | Reads for a cold value | Reads for a change | Bytes read | Bytes written | The disk's µs | Live bytes for a key |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | Any | 0.98 | 0.72 | 4,920 | 3,783 | 15.9 | 2,904 |
| | **1.5 KiB** | 1.22 | 0.89 | 4,454 | 1,780 | 15.1 | 1,970 |
| | None | 1.80 | 1.28 | 4,936 | 879 | 18.6 | 844 |
| 15 | Any | 1.00 | 0.97 | 5,848 | 3,807 | 19.3 | 3,810 |
| | 4 KiB | 1.03 | 1.00 | 5,630 | 3,391 | 19.1 | 3,432 |
| | 2 KiB | 1.16 | 1.09 | 5,770 | 2,817 | 19.5 | 2,767 |
| | **1.5 KiB** | 1.26 | 1.14 | 5,872 | 2,484 | 19.7 | 2,381 |
| | 1 KiB | 1.47 | 1.26 | 5,853 | 2,053 | 20.5 | 1,934 |
| | None | 1.93 | 1.70 | 7,168 | 1,546 | 25.7 | 1,319 |
| 200 | Any | 1.00 | 0.98 | 6,017 | 4,021 | 19.9 | 4,317 |
| | **1.5 KiB** | 1.25 | 1.15 | 6,179 | 2,822 | 20.5 | 2,936 |
| | None | 1.93 | 1.96 | 8,505 | 1,934 | 30.0 | 2,041 |

The disk's time is flat down to 1.5 KiB, so that was the limit, until [it was lowered](cold-on-nine-machines.md) to 1.25. It writes 30 to 53% less and stores a third less, for a sixth to a quarter more reads. **It saves bytes and not time** with the drill's records. Its CPU time alone was not measured.
With records of 20 KB, a change writes 0.3 KB of kits where it wrote 14.7 (`TestEditsOfLargeRecordsWriteLittleAndTakeNoMoreRoom`).

The room that the copies took may now hold garbage, so sweeps rewrite less. A follower's kits are smaller too, so it affords them at a shorter history.

## What must stay whole

A reader takes from history whatever a kit lacks, so a kit may leave out its copy wherever there may be no kit at all.

- **At or below a floor,** history may be gone. Raising the floor rewrites those kits in any case, and now fills them in. A healing replica is sent whole kits.
- **With an archive,** most copies are below the floor or soon will be, and a reader would have to search for the key's kit there. So every kit stays whole, and **such a cluster gains nothing yet.**
  The cure is to let a kit name the kit that has its copy, which a raise of the floor must then keep.
- **In format 4,** since the last release would carry such a kit below a floor as it is.

**What failed.** Kits used never to be stale, so the cache and an open reader kept the short kit after the floor had replaced it, and went to history that had gone. `TestNothingRecentNeedsHistoryBelowTheFloor` found that. Both now check.
