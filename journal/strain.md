# When jobs are far behind

## The problem

With a zone away, nodes dropped jobs' work while scrubs, exports and traces went on, and no machine used over 3.2 of its 4 cores.
Jobs come first beyond the reserves, but people and replication may leave less than those come to. We had thought that the classes then share in proportion.
They take about **equal** turns: a reserve saves up a second at most, so all that starve look alike. In the scheduler's test, with 30% of a core left, jobs got 11% of that beside four other classes.

A node is now **strained** for 3 s once its batches have queued for over 25 ms for a fifth of a second.

| Under strain | State |
| --- | --- |
| Scrubs take no spare time. A late one rests, for ten minutes at once and an hour a day, and its reserve is 16% to make up for that | Kept. Only the scheduler's tests measure it, as these runs are too short for a scrub to matter |
| Jobs get twice the time of the other classes together, people's pages aside. Those classes share by their reserves, and watching finished rollbacks has its own, of 5% | **Left out, in [strain.patch](strain.patch).** It stops the drops, and misses the undo's gate |
| A reserve of 50% for jobs, always | A prototype also stopped the drops. First audit pages then took two to three times as long |
| Kits wait | Not tried. A read with no kit costs more, so it may feed the overload |

## The runs

A quiet machine of 32 cores ran three clusters side by side, with data in memory, and the builds took turns. Every answer was checked, and none was wrong.
"After" has the patch, [kept marks](kept-marks.md) and [even leaders](even-leaders.md), which had nothing to do here. A longer series, with each change by itself, ran out of time and gave no figures.

```sh
scripts/weather.py ./recant zone-kill --at 3 --away 60 --duration 76
recant drill --profile standard --peak --duration 24s --records 400000 --bad-changes 100000   # five cores for the nodes, three for the drill
```

| | Before | After |
| --- | --- | --- |
| **A zone is killed, at 40,000 changes a second** | | |
| Dropped | 157,000; 18,500; 97,000 | 0; 0; 0 |
| Saves' p99 in the worst second of the return, ms | 253; 165; 110 | **362; 163; 175** |
| A job's chunk, p99, ms | 2,598; 2,151; 2,448 | 1,986; 961; 1,208 |
| The undo's gate held | no; yes; yes | **no**; yes; **no** |
| The gate on the backlog at the end held | no; no; no | no; yes; yes |
| **`standard`, flat out** | | |
| Thousands of changes a second | 95; 104; 96; 97 | 91; 101; 105; 115 |
| The slowest undo against that rate. The gate is 0.33 | 0.39; 0.39; 0.47; 0.45 | **0.26; 0.25; 0.29; 0.29** |
| The first undo, s | 2.3; 2.1; 2.1; 2.3 | 2.4; 2.1; 2.2; 2.1 |

All the drops came **after the zone's return**, when six nodes also feed three. The first undo is as quick as before, and the later ones, which trace more history, are slower. So the trace's smaller share is the likely cause, and not the marks.

The patch also **starves `recant verify`**, whose class is that of exports and so gets a small part of the others' third. A model tester ran it beside a flood of jobs on three nodes: it took 5 s without the patch, and with it ended only when the flood did, after 31 or 57 s.
Without the patch, two checked runs flat out on a busy machine held every gate, with the slowest undo at 0.38 and 0.44 of the rate.

## Why a core idles

While the zone was away each node was 83 to 88% busy, and had a batch waiting for only 37 to 49% of the time. None waited for the disk, a lock or a quota.
So the scheduler withholds nothing. A batch is answered when its slowest part is, and a job has only so many in flight, so they all queue at one node and then at another ([idle-cores](idle-cores.md)).
With cold data a second cause is possible: only nine turns for each core may wait for the disk. `recant_batch_held_seconds_total` would show that, and has not been read there yet.

## Only copies and watching yield

[strain-yield.patch](strain-yield.patch) is a smaller design: under strain, copies and the watching of finished rollbacks keep a quarter of their reserves. A running undo, exports and `recant verify` keep theirs, so it should have neither fault of the first patch.
**It compiles, and has not been run,** so it stays out. Without it the drops remain. Two runs of the first command above, on a very busy machine, dropped 129,500 and, with gentler catching up, 136,000. Of those, 122,000 and 118,000 came after the return.
The six nodes that stayed were then 81 to 92% busy. The second run also dropped 18,000 before the return, which no yielding of copies would cure.

## What is next

Jobs now have twice their reserve under strain. [That page](slower-in-memory.md#each-change) has the figures, and a later form of the smaller patch.

1. **Give jobs their share without the undo's.** Leave the classes of a running undo out of the patch's count, so that only copies and watching yield, and leave exports their turns. Or favour jobs only while the undo is ahead of its pace.
2. **Find the bad second of a return, and of a split.** It is not the marks. A return's comes in its first seconds, while the node catches up.
3. Time each change by itself, and even leaders at 72 groups.
4. Run the smaller patch, against the undo's gate and `recant verify` too.
