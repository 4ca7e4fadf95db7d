# Cold data: what a change asks of the disk

**The problem.** The drill's `large` profile, aged, carried 18,000 changes a second on six cores, and [no rate held the gates](storage-large.md#with-the-live-state). It must reach 30,000 with every gate, and the goal is 75,000.

## A small copy

We loaded 700,000 records, edited each four times in no order, and kept that cluster. Each run began from hard links to its files, with no page cache, and a drill that was built without its load and its check of answers.
A node had two cores, `--cache 80MiB` and a memory cgroup that left about 170 MB of page cache, which is a fifth of the profile. The two caches through which kits and copies only pass kept their full size, as they follow the rate.
A scratch build counted reads by their callers. A run was 30 to 50 s, so most of a job's keys still lay scattered, which is the profile's hardest stretch.

**The three nodes shared one disk, with other work too.** That work often wrote or discarded 1 GB in a second, and each long stall that we matched with the disk's counters came with such a burst. So trust the counts, and take the waits as those of the seconds between.

## The roofline

The disk gave 78,000 reads of 4 KiB a second at a depth of 32, 99,000 at 128, and 1 GB a second in large pieces. So a request costs it about 10 µs, and 1 more for each KB.

| For each change | Reads | KB read | KB written | The disk's µs | Changes a second that fill it |
| --- | --- | --- | --- | --- | --- |
| Before, with the passing caches scaled down too | 2.7 | 25.6 | 6.4 | 59 | 17,000 |
| Now | 1.5 | 9.3 | 5.9 | 30 | 33,000 |
| The least with scattered keys: 0.95 for a job's own, 0.36 for what it builds on, 0.25 for the staff's cold half, 0.15 for the export | 1.7 | 3.9 | 4.7 | 26 | 39,000 |
| The least once jobs have rewritten their keys, whose kits are then neighbours | 0.8 | 3.9 | 4.7 | 17 | 60,000 |

"Now" is below the third row in reads because jobs had begun to meet their own kits. **So the disk was the limit, and 75,000 is beyond one such disk in any design that reads a record once.** With a disk for each node it is a question of cores: a change takes
about 140 µs at 30,000 a second, of which 55 are for cold data. The profile is flat: 12% in asking for reads, 7% in decompressing, 6% in building kits, 4% in copying into caches and 2% in sweeps.

## What each change gained

| Change | How we knew | Its effect alone |
| --- | --- | --- |
| Direct reads follow the disk's alignment of 512 bytes, a block of kits ends at 1 KiB and not 2, and gaps of 8 KiB are read through, not 16 | A kit is 2.3 KB | A person's read went from 7.6 KB to 3.4, and a job's from 8.4 to 4.5. Most blocks still had the old size |
| An export gets a value for every ten current ones, and otherwise rests eight times as long as it reads | It got five times its gate | 0.72 reads and 5.5 KB for a change, to 0.17 and 0.7 |
| A value's laps in the cache double with each read, up to 63 | The staff missed 0.41 times for a change, and only 0.25 are cold keys | 0.28. In a model of the cache, hot keys' misses went from 43% to under 1% |
| A revert's kit takes its copy from the key's last kit | The counts | 0.04 reads and 0.8 KB for a change, to none |
| People's reads pass the batches' queue by who asks, not by their number | People's calls are gathered, and three for one group waited behind every job | The staff's reads' p99 went from 12 to 18 ms to 6 to 8, in two runs at a depth of 24 |
| Batches have 24 reads in flight on a small node, not 48 | Depths took turns within one run | At 30,000, saves' p99 was 16 to 18 ms against 20 to 25, in most quiet seconds. Both carried 45,000 |
| A group's goroutine grows its stack at once | 3.3% of the profile copied stacks | Not timed alone |
| An undo's least pace is halved | It made 23,000 a second where its gate asks 10,000, and jobs fell as low as 1,000 on busy cores | It makes 16,500 |

## What failed, or was left

- We expected blocked system calls to cause the long stalls. A trace of one node showed none over 25 ms, and 13 submissions of reads over 3 ms.
- Giving every value that is read 31 laps left 6% of hot reads missing, as jobs' chance hits then stay too. Adding 7 for each read left 3%.
- A depth of 24 in waves of 24 empties the disk's queue between waves, so waves are 12.
- Kits in key order would spare the first pass its 0.95 reads. That is an LSM tree, [which lost before](live-state.md#what-was-built), and jobs put their keys in order by rewriting them.
- Twice the garbage would save about 2 KB of sweeps for a change, but the gate on bytes has no room for it.
- On ext4, a read of the part that is being written waits for that write, and holds its processor. Allocating parts ahead should cure that. It was seen twice in stacks, and not measured.

## At full size

`large` with 3.7 million records, each edited four times, and 1,331 MiB for each node. 30,000 changes a second were offered for 35 s, with 120,000 bad changes. The builds took turns, and **answers were not checked**.

| | `8c464cd` | About `66d5457` |
| --- | --- | --- |
| Changes a second | About the same | 30,490; 28,558; 31,230 |
| Saves' p99, ms | 60; 67; 54 | 22.1; 24.7; 24.7 |

The second run missed the export's gate. The backlog, the host's withheld time and the drill's CPU were not kept.
