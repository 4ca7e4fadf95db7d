# The live state

**The problem.** A value rests on up to seven records anywhere in history, and each names the next. A cold one took 1.0 reads of the disk at its first version, 3.4 at
its 15th and 4.1 at its 200th. No old segment could leave the disk, since any might hold part of a current value or a skip pointer.

**The roofline.** One read for a cold value, which is 8 µs when direct ([storage-large.md](storage-large.md)), and about 3 µs to decode it. To keep that after an edit, the delta must
lie beside its base, on the disk or in memory. Memory would be 150 bytes for every key. So some replica writes about 1.9 KB for each change, or waits until edits have stopped.

## What was built

All three layouts hold the same *kit*: a version's own records from history, byte for byte, and its skip pointers. Commit `7120042` has the two that lost, and `ec68d25` removes them.

| Layout | Where a kit lies |
| --- | --- |
| **Files** | In derived files, in order of version, with an index entry for each 2 KiB block |
| Pebble | Under its key, in a Pebble with value separation |
| Row | Under its key, in Pebble's tables, without the copy, which stays in history |

The losers were favoured: only the leader wrote them, and they had no recovery and no filling of gaps.

`BenchmarkCold` counts what a disk with no page cache is asked for. One leader has 20,000 of the drill's records and a 10 MiB cache. Each record is aged in no order. Then jobs make 40,000
changes, with 0.6 random reads for each. Heads are cached. The counts include upkeep and compactions, but not the log.

| | Versions | None | **Files** | Pebble | Row |
| --- | --- | --- | --- | --- | --- |
| Reads for a cold value | 1 | 0.97 | 0.99 | 0.91 | 0.98 |
| | 15 | 3.42 | 1.00 | 0.98 | 1.79 |
| | 200 | 4.15 | 1.00 | 1.00 | 1.82 |
| Reads for a change | 1 | 1.00 | 0.68 | 1.16 | 0.99 |
| | 15 | 3.98 | 1.09 | 1.30 | 2.59 |
| | 200 | 4.16 | 1.10 | 1.40 | 3.11 |
| Bytes written for a change | 15 | 211 | 3,452 | 3,753 | 1,551 |
| Bytes on disk for a key, with garbage | 15 | 0 | 4,098 | 4,389 | 851 |

`standard` ran for 40 s at an offered 55,000 a second, on six cores of an otherwise idle machine, two clusters at a time on one disk. Each row is one run, with no wrong answer. "Forced" has every
leader behave as if its store were larger than its memory, which `standard`'s is not.

| | Changes a second | CPU for a change, µs | Staff saves, p99, ms |
| --- | --- | --- | --- |
| None | 54,718 | 92.2 | 21 |
| **Files** | 54,731 | 91.8 | 20 |
| Files, forced | 46,347 | 115 | 84 |
| Pebble, forced | 40,801 | 137 | 107 |

**Why files.** The row misses the target of 1.5 reads. Pebble meets it, but takes more reads and more CPU for each change, and its reads wait one after another, through the page cache. Files that are
addressed by version also need no locator in the head, so `Apply` and the head cache are untouched. A kit can never be stale. And one file can hold a key's version at the floor beside its
head, which is what the archive needs.

**Why history's records and not the whole value.** A whole value would not let the next write fold its delta, so history would have changed and grown. Building one costs a decompression
and a compression, and a kit is only copied. A kit is larger by its deltas. This was reasoned, not measured.

**Why lazily.** Forcing it costs `standard` a quarter, with the direct reads that come with it. So only a leader that has outgrown its memory follows each change. The others wait until a version has
been newest for ten minutes. Building the kits was 2% of such a leader's time in a profile, and reading them 23%.

## What failed

- **The runs of `large` under a memory cap gave no figure.** They had a million records, aged four times, with 640 MiB for each node, at an offered 45,000 a second and two clusters on one disk. None ended within the 290 s allowed.
  With files and with Pebble a node had died, most likely for lack of memory, and with none and with the row no death showed. The manual says to give a node 2 GB, and the run should have been tried small first.
  Ten seconds of profile put prefetching for reads at 28% of the time with none, 21% with files and 34% with the row, at rates that are not known.
  **So the rate of `large`, its gate on bytes, and its CPU from the first fifth to the last are not measured.**
- A small run with no cap, on a busy machine, did end: 60,000 records aged eight times, 5,000 changes a second, forced. No answer was wrong. It stored 316 bytes a change, over the gate. About 170 of those
  were live state, whose garbage was over twice its kits at that size. By arithmetic the full profile comes to about 260.
- **A group that had been quiet for 30 s built its whole live state, on every replica.** The drill counts bytes after it has read everything back, and so `standard` stored 726 bytes a change in the run above,
  against 135. Now only a leader that has outgrown its memory is so quick. A test holds that, but `standard` was not run again.
- The floor first kept only the version that a revert restores. A later edit can fold through that version down to its base, which the test that forbids old segments found. The floor now keeps the revert's whole chain.
- A copy first replaced the receiver's live state whenever the source had a floor, even a lower one. The archive's model test then evicted too little.

## Bounds

The first full runs stored 281 to 334 bytes a change, against the gate of 300, and 173 of them were history. The live state was 2.3 to 5.7 GiB a replica. A leader's own kits need 2.2 GB.

| Cause | Change |
| --- | --- |
| Followers built kits for all that had settled. A whole set is 6.6 GB, or 260 bytes a change in that run | A follower builds them only if they fit in half the bytes of its revisions and change records. That is from about 30 versions a record, and costs under 100 bytes a change |
| A part was rewritten only below 40% wanted, and a sweep came after a quarter's growth | A sweep comes after a sixth, and rewrites the emptiest parts until the garbage is a quarter of the wanted kits, or those same spare bytes |
| Garbage was judged by heads up to 30 s old | Follow notes what it sees replaced |
| A node kept the kits of each group that it had led | [Leaders no longer move](failover.md#leaders-that-moved-with-no-fault) |

Together they took a scaled run's live state from 1,300 to 1,400 MB down to 900 to 1,050, where the kits are 630. The price is writing: 6 to 8 KB a change over three replicas, where it was 4.5 to 6.5, and the release writes 2.3.
At full size it stayed at 3.1 to 3.7 GB in the mix, and a change had cost at most 280 bytes at any sample of that. It was 205 once the groups had gone quiet.

**The gate does not hold at every moment.** In the ageing, at 60,000 changes a second, sweeps lagged, and the figure was about 320 to 340 at samples in its last two rounds, and more before. A leader's first edit of a key adds a whole kit.

Two other ways were only reasoned. To build no kits for followers at all is simpler, but an old cluster would be slow after each failover. To build none until the revisions outgrow the memory would spare a first load
its kits, but would then count them all against the changes, at about 297 bytes.

One goroutine also followed all groups. It fell behind its waits for the disk, so the kits that it started from had left the cache, and it fell further. Each group now has its own.
`BenchmarkCold` now gives 0.98, 1.00 and 1.00 reads for a cold value at 1, 15 and 200 versions, and 3,400, 3,860 and 3,610 bytes written for a change. [storage-large.md](storage-large.md#with-the-live-state) has the drill's runs.

## Next

1. A follower's sweep and a raise of the floor built each kit from history. [They now start from the key's last.](archive-upkeep.md)
2. A job whose values are cached still reads any of their kits that have left the cache, since follow needs them. After edits in no order, neighbouring keys' kits are not neighbours, until jobs have rewritten them.
3. A change record that borrows its reads needs its lender, which is not in its kit. With a floor under 20 minutes old, that write's repeat asks the archive.
4. Sweeps rest by themselves, and should be a class of the scheduler's. The scrub of the live state has no cursor within its stage.
5. A copy's live state does not resume, and is sent even to a replica that will keep its own.
6. A replica that has lost its live state below the floor builds it from the archive. It could fetch it from a peer.
