# Compressed fragments

**The problem.** On nine machines with cold data a change wrote 3.9 to 4.1 KB, where it must write 3.5. About 1.1 KB of that was the log, on three disks. A job's part has seven changes there, which
fill no block, so [nothing was packed](../docs/storage.md#fragments).

| Option | |
| --- | --- |
| **The leader compresses a fragment's steps** | Built. It is done once, and spares the links, the log in memory and three disks |
| Compress each frame of the log, or each link's frames | The pieces are larger, but it is done three or five times. Reasoned |
| Leave more copies out of kits | 0.45 KB for 0.12 more reads, [by these counts](kits-without-copies.md#the-counts) |
| Compress copies harder | MinLZ's next level saved 3% of the drill's records. Its best saved 9%, at 316 µs a record against 8 |

In a profile of three nodes with 72 groups and data in memory, it took 1.3 µs a change to compress, and 1.4 to unpack three times. That is 4% of a change there and 2% of a cold one, so only a store that has outgrown
its memory does it. The steps are unpacked into new memory, since locks and index terms keep parts of an entry.
