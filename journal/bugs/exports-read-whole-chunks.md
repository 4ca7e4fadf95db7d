# Exports of archived history read 40 times their size, and timed out

Fixed for a chunk's later reads. Its first still costs 64 KiB.

- **Found by:** The read-back of [a run on 18 machines](../true-size.md#twenty-minutes), which has not been repeated.
- **Cause:** An edit's value rests on a whole value and up to six deltas, each in a block of 4 KiB somewhere in the past. A bundle's table can check only chunks of 64 KiB, so each such block cost a chunk once history outgrew the cache.
- **Wrong guesses:** That read-ahead was thrown away between pages, or that the exports evicted each other's chunks. One export alone read 26 times its size, of which 1% was chunks that left the cache unread. With 60 at once that was 11%.
- **Fix:** Once a node has checked a chunk, it keeps 8 bytes of an HMAC for each 4 KiB page, under a key of its own. From then on it fetches and checks only the pages that it needs. Nothing stored has changed.
- **Cost:** The tags take up to as much memory as the cache, 32 to 128 MiB, which covers 8 to 32 GiB of the archive. A first read is hashed twice. Reads that are dense but not in order make up to twice the requests.
- **Tests:** `TestExportsOfArchivedEditsReadAFewTimesTheirSize` in internal/verify/sim read 9.0 times before, and 2.2 now. Those in `store/archive/tags_test.go` also alter pages.

## Measured

Three simulated nodes had 8 groups, a `--cache` of 8 MiB and 32 MiB for the archive. They loaded 100,000 records of 2 KB, and made about 300,000 edits at random. The archive held 233 MB, 5 ms away on one link of 120 MB a second.
Each case began with a restart. Pages had 1,000 rows, and a prefix had a tenth of the keys. Times are simulated, and each figure is from one run.

| Bytes read for a byte of rows; requests; the slowest page | Before | With tags | And the rest of a chunk for a reader in order | **That, only while under 1 MiB is awaited** |
| --- | --- | --- | --- | --- |
| Edits: one export, 30 pages | 25.8; 31,515; 1.0 s | 6.7; 27,472; 1.0 s | 6.7; 27,395; 0.9 s | 6.7; 27,426; 0.9 s |
| Edits: 60 by prefix, 3 pages each | 42.5; 298,577; 63 s | 5.2; 194,117; 12 s | 5.6; 191,229; 13 s | 5.3; 195,154; 12 s |
| Edits: 320 by prefix, a page each | All timed out | 5.7; 293,189; 22 s | 9.1; 340,907; 35 s | 5.8; 297,200; 22 s |
| The load: 60 by prefix | 9.4; 57,265; 13 s | 5.0; 118,023; 9.2 s | 5.3; 113,830; 9.8 s | 5.1; 116,658; 9.1 s |
| The load: 60 with no prefix | 2.3; 10,946; 3.8 s | 2.1; 16,760; 3.5 s | 2.0; 11,730; 3.4 s | 2.1; 16,324; 3.6 s |
| The load: one by prefix, which meets each chunk once | 11.7; 1,258 | 11.7; 1,266 | 11.7; 1,266 | 11.7; 1,266 |

Of the 320, every build refused 113 at once, as over the caller's share. With tags alone, a reader who went through 32 chunks again, block by block, made 512 requests in a row. So the last column was kept.

`BenchmarkAuditFromAfar`, whose reads are all first ones, made 823 requests for 34 MB before, and 830 for 35 after. It took 0.45 and 0.56 s, in one run each on overloaded cores, which does not settle what the tags cost it.

## On real nodes

Three nodes on two shared cores had 8 groups, a `--cache` of 32 MiB and segments of 512 KiB. They took 64,000 records of 2 KB and 192,000 edits, and 125 MB left for an archive in a local folder.
After a restart, 320 audits by prefix began at once. In two runs all gave their 800 rows, within 20 and 24 s, and none timed out. They were refused some 650 times as `overloaded`, and asked again.
That archive has no limit on its bandwidth, so the run shows only that nothing else stops them. The simulation above has one.

## What is left

- **An export that meets each chunk once gains nothing,** and that is usual when it is small beside the archive. A finer table in each bundle would cure it, and changes the format.
- **A row still takes about one request.** The mock has no limit on their rate, and a real store has.
- To check a block by its frame's CRC alone would need no first read, but would trust an archive that lies. It was not built.
