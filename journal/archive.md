# The archive, and costs that followed all history

History grows by hundreds of terabytes a year at Harbor, and all of it was on three replicas. Beside the disks, several costs followed the
number of segments. Every time below is from a 32-core machine that was very busy with other work (load 60 to 100), so trust the counts more.

## The list of segments

The state row listed every segment, each checkpoint rewrote it, a restart took the size of every file, and each had an object in memory.

| Option | Verdict |
| --- | --- |
| Rows in Pebble | Not built. A copy carries all rows, but a file's generation is each replica's own, so every import would have to rewrite them |
| Pages of descriptors, listed in the state | Not built. It divides the cost by a constant, and no more |
| A file of fixed entries for each column, searched in place | Built. The state keeps the newest 64 and a length. Handles exist only for segments whose index is loaded |

`go test ./internal/store -run '^$' -bench ManySegments -benchtime 3x -segments 500000`, in memory-backed files:

| | 20,000 before | 20,000 after | 500,000 before | 500,000 after |
| --- | --- | --- | --- | --- |
| A group's state row | 99 KB | 1.5 KB | 2.7 MB | 1.6 KB |
| Heap | 8.7 MB | 3.0 MB | 145 MB | 3.0 MB |
| A checkpoint of one change | 5.9 ms | 1.6 ms | 68 ms | 1.6 ms |
| Opening the store | 204 ms | 46 ms | 5,200 ms | 1,640 ms, and then 84 |
| A read of a random past value | 107 µs | 192 µs | 1,280 µs | 1,160 µs |

My wrong guess was that the catalog alone would make opening constant. It still took 1.6 s, because the live state and a column with no catalog each
listed the group's folder. Both now leave that to a goroutine that runs once the store is open. The 84 ms is from a run on a saturated core,
in which the other rows were ten to twenty times slower too. A read of a segment that has no handle pays for a search of the catalog.

A signed checkpoint now starts from the spans of the last one, which each group keeps in a row. The scrub keeps its place in a file.

## The archive

**A bundle is one segment** and a table of hashes, one for each 64 KiB. A hash of the whole object alone would have meant fetching 32 MiB to read 4 KiB, or trusting
the frames' CRCs against an archive that lies. Nothing of the cluster is in a bundle, so a restored backup makes the same ones. That is how one is put back.

**Each replica's own reading is not enough.** A copy carries only what its source has. With a folder on one machine, that one replica
would evict, and then hand its gaps to each new replica. Having a new replica read all bundles back would make healing follow all history and wait for the archive.
So the leader commits a release only once every replica has read the bundle. The price is that nothing leaves while a replica is down.

**That was not enough either.** A reviewer saw that a leader uploads a missing bundle again, so replicas with separate folders would each fill their own in turn, and all
agree. An empty mount point took bundles too. Now setting the archive leaves a random marker, which the layout names, and nothing counts where it is not.

**No wait under the write lock.** A Writer that needs an archived record fails, the record is fetched, and the transaction runs again. I made the repeat
explicit at each caller, because one of the four changed its own variables in a way that a hidden repeat would have broken. A job that waits lends its slot of the budget.

**The bad day found three hidden needs** for old history, all from code that was right without an archive. The index of reads checked an old hash chain when it opened. Prefetches,
which ignore errors, waited 5 s for what the live state had. A recent change could borrow its reads from one that had left. A test with the archive silent, and a limit on
simulated time, finds such things. One with the archive refusing does not find the second.

`go test ./internal/archiver -run '^$' -bench Afar` asks what one actor did to 100 of 20,000 policies in one of 24 rounds, with values before and after,
from a folder 30 ms away and with empty caches. All three nodes shared two cores.

| | First page | Requests | Fetched |
| --- | --- | --- | --- |
| One wait for each index, change record and earlier value | 2.0 s | 1,937 | 88 MB |
| With those prefetched together | 2.6 s in one run, 1.15 s in another | 1,902 | 87 MB |

Other work shared those cores, so the gain is not established, and the counts may include background reads. The goal is 0.3 s.
The requests are the thing to cut: a walk down 100 keys' skip pointers and chains, at 64 KiB each. In that run a replica went from 142 MB to 80, for 40 MB of values, and the archive held 129 MB.

## Asking the actor's index

Following a key costs about 19 requests, each of which waits for the last. But the index by actor is on the node, so the blocks of one actor in one month can all be asked for at once. An audit now counts
those blocks, and reads them in place of the keys if they are at most 8 for each key, or as many as the keys have archived versions. Requests in flight also rose from 64 to 256. The two were not measured apart.

| The same benchmark | First page | Requests | Fetched |
| --- | --- | --- | --- |
| Before, on six busy cores | 1.08 s | 1,907 | 87 MB |
| After, on six busy cores | 0.39 s | 826 | 35 MB |
| After, on twelve idle ones | 0.34 s | 813 | 34 MB |

What is left is about ten round trips in a row: a segment's index and then its chunk, for the change record, three revisions and the copy. Asking early for the revisions of all the actor's blocks would save two, but
double the requests where few of them match, so it was not built. **A busy job's month is too many blocks, so that question still follows the keys.**

## The drill with an archive

Three nodes on six cores had 200,000 records in three groups, and a folder for an archive. That is 60 versions a record in a run, and every audit reaches into the archive. One replica's disk, in MB:

| Build; changes a second; `--keep-local` | 1 min | 2 | 3 | 4 | 5 | 6 | 7 | Outcome |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Before; 20,000; 40 s | 740 | 850 | 890 | 1,030 | 1,040 | 1,080 | 1,220 | An audit waited two minutes in the ninth, at 1,480 MB, which ends the drill |
| Before; 30,000; 30 s | | 1,120 | 1,250 | 1,460 | 1,540 | 1,760 | | Stopped |
| After; 30,000; 30 s | 830 | 840 | 840 | 1,010 | 990 | 1,310 | 1,480 | No wrong answer, and 218 bytes a change with the archive |
| With the shorter rest below; 20,000; 30 s | 630 | 670 | 740 | 750 | 830 | 690 | 760 | Between 610 and 990 for ten minutes, while the archive grew to 2,100. No wrong answer, and 221 bytes |

The records are 290 MB, and with no archive the third run would have reached 2,500. Two things were wrong. Audits of an actor and 100 keys walked every version through the archive, which the index now spares them.
And archiving shared the exports' class, which those audits filled, so it starved. It now has the reserve of copies. The new scheduler came between the runs too.

**In that run the disk was level for five minutes, at three times the records, and then rose** while the cores were full and the host withheld some. A replica rested for ten times as long as raising its floor had taken, waits for a turn included.
It now rests three times as long, and the fourth run, at a lower rate, stayed level. It misses the goal of twice the records: kits with their garbage are 500 MB, and the rest is recent and open segments.

`TestARealS3ServerHangsDiesAndLies` stops, kills and restarts SeaweedFS under edits, and then alters or shortens every bundle. It found nothing.

## Next

- Index and chain rows stay in Pebble, and [a new replica fetches them](healing.md). Move them into the bundle of their change records.
- For a busy actor, or none, a sorted key index in each bundle would replace the walk.
- The list of a copy's arrivals is rewritten for each one.
- Eviction takes a checkpoint each round, and a raise of the floor reads all heads. With 30 s kept local, raising it was 12% of a node's time.
- A new replica builds the index of reads for old history from the archive.
- `ARCHIVE=1 run.sh 3110069`, at `86d3e46`, had an audit page take over 30 s with 512-byte segments and an archive 25 ms away. The cache of chunks was then 64 KiB, and is now at least 32 MiB, and with that one change the seed passes, with 2,588 reads of the archive in place of 7,986. A scan also reads ahead only within one bundle, so it waits once for each.

## An audit from afar

The first page of what one actor did to 100 records in one of 24 rounds of edits, with the values before and after, takes 0.34 s from an archive 30 ms away, with empty caches. That is for an actor
with few changes in the range, whose blocks the node's index names. Otherwise the audit follows each key, which took 1.1 s. Both are on an AMD EPYC virtual machine:

```sh
go test ./internal/archiver -run '^$' -bench Afar -benchtime 5x
```
