# Storing values

**The problem.** Harbor's records have a median of 2 KB and an edit changes 50 to 300 bytes. Storing
every version whole took 1,384 bytes a change, against a limit of 300 and a goal of 150. The starting
design, a copy every 16 versions with deltas folded along skip pointers, was expected to give 237.

**What was tried.** Each row is `BenchmarkMix/steady` at 640,000 changes with one constant altered.
The ten runs shared a busy machine, so only large differences in time mean anything. Bytes are exact.

| Variant | Disk B | of which copies | Log B | Read µs | Append µs | Apply µs |
| --- | --- | --- | --- | --- | --- | --- |
| Every version whole | 1,384 | 1,357 | 1,439 | 9.4 | 14.2 | 6.6 |
| A copy every 16 versions | 233 | 111 | 435 | 11.9 | 2.7 | 3.0 |
| A copy every 32, or at depth 7 | 200 | 73 | 410 | 13.6 | 2.2 | 3.0 |
| At 16, copy only if the fold passes 1/12 of the value | 205 | 81 | 410 | 12.7 | 2.3 | 3.0 |
| The same at 1/6 (the base for the rows below) | 188 | 61 | 396 | 13.3 | 2.0 | 2.9 |
| At 1/3 | 174 | 43 | 387 | 14.1 | 1.9 | 2.9 |
| Copies at MinLZ's fastest level, not its balanced one | 185 | 58 | 393 | 13.3 | 1.9 | 2.8 |
| Copies raw in the delta blocks, with no third column | 176 | - | 436 | 13.4 | 1.5 | 3.2 |
| 2 KiB blocks | 204 | 62 | 396 | 12.8 | 2.0 | 3.1 |
| 8 KiB blocks | 181 | 61 | 396 | 16.2 | 2.2 | 2.8 |
| **Chosen: 1/3 and the fastest level** (a later run) | **170** | 40 | 383 | 13.6 | 1.7 | 2.7 |

**Why.** A fixed period spends most of its bytes on the few large records, whose folded deltas stay
small. Folding back to the last copy, and keeping the fold while it is smaller than a compressed copy
would be, saves a quarter of the disk. It seems to cost about 2 µs a read, which is near the noise.
The drill's edits fall on six sections, so folds stop growing. Edits that spread over a whole
record would reach the threshold sooner and land nearer the fixed period's figure.

**Wrong guesses.**

- MinLZ's balanced level was meant to make the rare copies smaller. It made them 6% larger.
- The third column was meant to save disk and read time. It lost 12 bytes, because small records
  compress better together than alone, and reads did not differ. It stays because the leader
  compresses once for all replicas. A first load then puts about 2.5 times fewer bytes through Raft,
  and the cache holds copies still compressed. Those two gains follow from the measured ratio; a load
  was not timed both ways.
- A cache large enough for everything did not make reads much faster (10.4 µs against 11.6, in
  one run). A profile of reads showed 36% in MinLZ, 18% in finding and copying records from cached
  blocks, and 15% in file reads.

**Only reasoned about.** zstd for the delta blocks should reach 150 bytes, but reads already cost more
than anything else here and zstd decodes more slowly. A cache of recently built values would spare a
job's conditional write the second decoding of what the job has just read, for perhaps 3 µs a change.
