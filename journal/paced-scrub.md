# Spreading the scrub over its day

## The problem

At [full size](where-time-goes.md#the-table) the scrub took 28 to 43% of a node after a restart, and 13% in a load. It had a cursor, so we had thought that it went on where it was. It did, but only within a group:
each start began a pass over **every** group a minute later, also those that had just been read. And a pass took all the spare time that it could get, up to one core. Spare time is not free, as it also fills the disk's queue and the caches.

## The roofline

Three idle nodes with 1.04 GB each, from the `standard` drill, took 8.2 s of CPU each for a pass: 8 ns a byte, with the data in memory. The 14 GB of a node at full size would then need 0.14% of one core, all day, or a few times that from a cold disk.

## Options

| Option | Verdict |
| --- | --- |
| A fixed rate in bytes | Reasoned. The stages' costs for a byte differ a hundredfold, and no one rate suits both 1 GB and 1 TB |
| A share that doubles as the pass ages | Reasoned. It needs no estimate, but ends at eight times the mean |
| A share from the work of the passes that this process has timed | Built first. In the tests, a node that restarted every 3 hours forgot its costs, and with a wrong guess some groups went unread for days |
| **The same, with each group's work kept in its note** | Kept, as `sched/daily`. No restart loses the estimate or the deadline |

The scrub works for 10 ms and then rests. Its share would cover all groups in 20 hours, and is at least 1%. A pass starts as late as lets it end 22 hours after the last, and hurries, fourfold at most, to end within 23.5.
That leaves room for [its rests under strain](strain.md). The bound keeps a node that was off for a week from a burst; it is then done in 5 hours. Waits for the disk count as work, so a slow disk is paced too.

A slow pass would have held Pebble's cursors for hours, and with them every table that compactions replace. They are now opened for 260,000 rows or one table at a time.

## The result

The same three nodes, restarted with no traffic. Each cell is a node's CPU in 10 s, in % of a core, from 55 s after the start. One run each.

| | Idle | Then | | |
| --- | --- | --- | --- | --- |
| Before | 4 | 21 | 38 | 20 |
| After, with the notes deleted so that a pass is due | 5 | 5 | 6 | 5 |

With the notes kept, a restart begins no pass. `TestPassesAreSpreadOverTheirDay` gives an hour's work a day, 4%, to nodes that restart every 3 hours, with sizes that mislead by factors from 0.5 to 5. Every pass ends within its day, and after the first day no ten minutes have over 8%.

## What it costs

- Damage that a disk took while its node was off used to be found minutes after the start. It is now found by a read, or within the day. `recant verify` finds it at once.
- The kits' stage has no cursor, as it sorts all of a group's claims. A restart repeats it, for one group.
- A pass that fails is tried again after an hour, where it used to wait a day.
- It was not run at full size.
