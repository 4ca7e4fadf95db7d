# The work of one change

## Problem

Apart from its messages, a change took about 30 µs on three replicas, and the aim was 12. A profile of `standard` on a busy machine, at 102 µs a change, had these hundredths:

| Judging | Applying | Audits and the export | Reading values | Checkpoints and compaction | Index of reads | Checking JSON |
| --- | --- | --- | --- | --- | --- | --- |
| 12.4 | 9.8 | 6.2 | 5.3 | 4.4 | 1.5 | 1.2 |

**The aim was missed.** Judging and checking halved. Applying, reading and the export cost nearly what they did. The benchmark below has a change at 21 µs, from 26.

## Method

`go test ./internal/records -run '^$' -bench Work -benchtime 1000000x -records 200000` does a leader's and a follower's work, with far more records than the processor's caches hold, and scales it
to three replicas. It counts threads' CPU time. The machine had a load average of 20 to 90 on 20 cores, and one build's figures varied by half from run to run. So builds always ran side by side, once each, and only a pair's difference means anything.

## Each step by itself

| Step | Measure | Before | After |
| --- | --- | --- | --- |
| Tips, and edits in place (`2d0cf69`) | Judging, µs | 4.9 | 3.4 |
| JSON in blocks, and a checker of our own (`292887e`) | Checking a patch, µs | 0.74 | 0.26 |
| | `BenchmarkCompact`; `BenchmarkPatch/three`, µs. These were not side by side, and unchanged code was 1.4 times as quick in the second | 8.2; 2.5 | 2.8; 0.8 |
| Hash tables on huge pages (`11fec44`) | Reading; judging; applying, µs | 2.9; 4.1; 5.8 | 2.4; 3.9; 5.4 |
| Fetching an entry before it is applied (not kept) | Applying, hundredths of the drill's profile. Unchanged parts fell nearly as much | 9.7 | 9.2 |

In a later profile of the drill, judging was 7.2 hundredths.

**Tips.** A write read its key's last revisions from history, to follow skip pointers and to fold deltas. Keeping those revisions beside the cached value would add about a third to the cache. But all the text
that a folded delta inserts is in the new value. So deltas fold from their outlines, three numbers for each edit, and the text is filled in last. The stored bytes are the same as before.

**In place.** The value was copied out, patched into a second buffer and copied back. Now the judge reads it where it lies, and the edit moves only its shorter side. The ring's lock is not held
for that reading, which can take milliseconds: the entry is lent, and whoever would overwrite it caches nothing instead.

**JSON.** Sixty-four bytes are classified at once, in SSE2 on amd64 and by words elsewhere. `jsontext` still judges whatever the quick checker will not vouch for, and a fuzz test holds the two together.

## Other shapes

µs a change, from `aa4c335` to `2e1a962`, which also has other work. The total includes the background, which is the noisiest part.

| Shape | Check | Judge | Read | Apply | Checkpoint | Total |
| --- | --- | --- | --- | --- | --- | --- |
| Harbor | 0.8 → 0.2 | 7.7 → 4.1 | 3.6 → 3.0 | 6.4 → 5.8 | 1.9 → 2.3 | 26 → 21 |
| Single edits, ten reads each | 2.1 → 1.3 | 14 → 7.4 | 34 → 30 | 20 → 19 | 9.8 → 14 | 95 → 89 |
| Whole values by `Put` | 11 → 4.4 | 21 → 17 | 4.2 → 3.8 | 9.3 → 9.1 | 2.2 → 2.4 | 62 → 48 |
| Records of 250 bytes | 0.5 → 0.2 | 5.3 → 3.0 | 2.4 → 2.2 | 4.9 → 4.6 | 1.5 → 2.1 | 18 → 19 |
| Records of 100 KB | 1.8 → 0.6 | 32 → 9.1 | 63 → 69 | 12 → 12 | none ran | 224 → 189 |
| Long keys in no order | 0.9 → 0.3 | 8.6 → 4.8 | 4.0 → 3.6 | 7.7 → 7.2 | 4.8 → 6.1 | 35 → 30 |
| 20 declared reads | 1.0 → 0.3 | 16 → 12 | 3.8 → 3.4 | 11 → 11 | 2.5 → 2.9 | 47 → 40 |

Checkpoints became dearer in every shape. Their sort changed between the two builds, but we did not confirm that as the cause. Half of a `Put`'s judging is the search for matches in `jsondoc.Diff`.

## The heap's size

With the heap on huge pages, the drill had seconds in which the staff's p99 was 60 to 115 ms. They were the seconds in which first touches took up to 30% of the cores. Over repeated undos the live heap rose from 220 to 600 MB,
and a `GOGC` of 300 made that four times as much new memory. In this virtual machine a new huge page takes 9 ms. So the node now sets the percentage after each collection, to keep the heap at one size.

| `standard`, 65,000 offered, busy machine, one run each | Faults of huge pages, % of the profile | Staff p99 in the worst 10 s, ms | Worst second |
| --- | --- | --- | --- |
| A fixed `GOGC` | 5.3 | 92 | 115 |
| One size (`600d714`) | 0.6 | 35 | 59 |
| And huge pages for only the lowest 768 MB, since Go keeps giving back the top | 0 | 31 | 47 |

None of the three kept up with the offered rate. Why the live heap rises so far is only partly explained.

Joining a table's pages has the same first touch, with the page locked. Touching and freeing a spare huge page just before took the median wait from 9.4 ms to 1.7 in a small program. About one in ten still took 9.

## Weighed and not built

| Codec | Blocks of deltas: bytes a change; µs to pack | Whole values of 3,406 bytes: bytes; µs to pack; to unpack |
| --- | --- | --- |
| MinLZ, super fast | 111; 0.31 | 1,877; 4.1; 1.8 |
| **MinLZ, fastest** | 75; 0.45 | 1,409; 6.9; 2.7 |
| S2 | 75; 0.45 | 1,441; 6.7; 2.5 |
| zstd, fastest | 64; 1.4 | 1,094; 19; 6.8 |

- **zstd for whole values** would save 22% of their bytes, which is about 9 of a change's 169. Every cold read and exported row would take 4 µs more. CPU binds and the disk does not.
- **Compressing a block once,** on the leader. By arithmetic it saves 0.6 µs, as every replica must unpack the block to hash it, and perhaps 1.8 more through a smaller log. It lengthens the write lock's
  hold, and gains nothing where a group's share of a batch is under a block, as on 24 nodes. It is still the largest item left in applying.
- **Hashing** is 0.4 µs on each replica, of which about 0.27 is the processor's own limit for a chain.
- **A profile-guided build** was not tried again.

## Wrong guesses

- That compaction and the first sweep of the live state were 5% of a node. That profile had caught one of each in its 12 s. Over 43 s, compaction was 1%.
- That the aim could be reached in the judge. Its 4 µs are now fewer than applying takes, or the kernel's part in writing history.
