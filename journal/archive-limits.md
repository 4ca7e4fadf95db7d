# The archive on a short disk, over a slow link, and for an emptied node

Each of these was an outage with no fault. All runs had their nodes, their load and any mock bucket on three cores of a virtual machine that other work kept full,
so times are rough. "Before" is release 0.2.0.

## A short disk

History can leave only once the values that rest on it have been copied into the live state. Each group made that copy first, and then waited for its peers
to read back and for the leader to release. [All groups' copies together filled the disk](bugs/archive-fills-the-disks.md).

| Option | Why not, or why |
| --- | --- |
| Check for room, and keep the order | Two nodes can spend their room on different groups, and then neither group is ever released. Reasoned, not built |
| Have leaders agree on one group at a time | New messages, and one group with a replica down would hold the room. Not built |
| **Read back and release first, and copy last** | A reading needs no floor. Each node then copies and evicts by itself, and is repaid at once |

One group's values may not fit either, so the floor rises in steps: as far as 1, 2, 4 or more released segments. A sample of 256 keys gives each step's cost,
and `store/room` picks the highest that leaves writes a quarter of what is free above the reserve. If the sample was wrong, the copy stops short of the reserve and is deleted.

Three stores of 500 MiB, with a reserve of 50, held 160 MB of current values. A clerk saved all along, and in the first two rows the drill ran at 500 changes a second.

| | Free at first | Least | A third free after | Saves taken |
| --- | --- | --- | --- | --- |
| Before | 96 MiB | 0 | Not in 15 s, nor in 60 with no drill | 109 of 946 |
| Now, two runs | 96 | 66 | 4.3 and 7.0 s | All 1,572 |
| Set once writes were refused, with 100 MB of values | 48 | 30 | 3.6 s | 838 of 1,068 |
| Two groups split into eight, with segments of 2 MiB | 91 | 52 | 57 s | All 2,966 |

**Wrong guesses.** I took every step to pay. But a kit is not compressed as its block was, so history in which nothing is replaced takes more room once it has left.
The last row lost 30 MiB before it gained. So the whole way is now sampled, and a loss is taken only if there is room for the deepest one before the gain.
Heirs share each old segment's file, so a step is reckoned for all of them.

**Costs.** A replica that waits for room repeats its readings every hour, for up to 256 segments of each column. Its peers get no further than that ahead of it.
Just above the reserve, a node waits, though it would drain once writes had stopped.

## A slow link

[An audit's read-ahead timed out its own reader.](bugs/slow-archive-never-gives-a-page.md) Two changes, measured apart, on whole audits beside a clerk's saves:

1. A request ends only for silence. Read-ahead keeps to what the link lately brought in 2 s, and a wanted read never queues behind it.
2. An audit fetches 32 archived rows before it knows their size, not 256, and the values before only if it shows them.

| First page; all rows; MiB fetched | Before | With 1 | With both |
| --- | --- | --- | --- |
| 340 rows of 100 KB, 20 Mbit/s | None in 31 s; 64 | 8.9 s; 15 s; 35 | 2.3 s; 10 s; 21 |
| 3,400 of 10 KB in eight heirs, 20 Mbit/s | 13.7 s; 2,340 rows in 25 s; 56 | 7.3 s; 20 s; 46 | 3.7 s; 11 s; 24 |
| 17,000 of 2 KB, 10 Mbit/s | 3.8 s; 14,000 rows in 46 s; 53 | Not run | 2.2 s; 25 s; 29 |

I did not build a window that halves when a request is late, as it would take a distant archive for a narrow one. The measured rate fills a wide link in two round trips.

## An emptied node

[It compared every part of live state with every other.](bugs/refill-compares-every-live-part.md) With 12 groups, 180,000 records, segments of 256 KiB and the drill at 2,000 changes a second:

| | Until it voted in all groups |
| --- | --- |
| Before | 7 of 12 after 60 s |
| Now | 3.5 and 3.7 s |
| Now, with no archive | 5.5 and 6.1 s |
