# Runs of single edits and of each interface

[The manual](../docs/interfaces-speed.md) has the commands, and [another page](runs-main-job.md#method) the machine.

## Single edits on skewed keys

An edit reads one of a million records of about 490 bytes, changes one or two fields, and saves it whole if nobody else has, under one of 40,000 actors.
Half of the keys are uniform and half Zipf 0.99. An editor that loses a race rests for up to 2 to 16 ms, and starts again. Afterwards, history must hold exactly the
acknowledged edits, each built on the value before it.

PostgreSQL 18.6 did the same work just before each run, on the same six cores, with a history table, two standbys and commits flushed on two.
Each cell has three runs of 5 s, at `acc5625`, and the ratios are of neighbouring runs. The wait for the host was under 7 s in the first two pairs, and 41 and 34 s in the third.

| Keys | Batching | Recant's way | Editors: PostgreSQL, Recant | PostgreSQL, edits/s | Recant, edits/s | Ratio | Worst p99, ms: PostgreSQL, Recant |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Skewed | No | `Get` and `Put` | 48, 48 | 8,319; 7,251; 7,202 | 7,711; 7,789; 7,947 | 0.9 to 1.1 | 76, 52 |
| Skewed | No | `Update` | 48, 128 | 8,984; 8,409; 9,203 | 19,213; 18,231; 22,282 | **2.1 to 2.4** | 65, 16 |
| Skewed | Yes | `Get` and `Put` | 1,024, 64 | 11,822; 11,179; 11,869 | 7,349; 8,007; 8,252 | 0.6 to 0.7 | 2,290, 142 |
| Skewed | Yes | `Update`, unchained | 1,024, 512 | The same | 23,932; 23,590; 24,983 | **2.0 to 2.1** | 2,290, 473 |
| Skewed | Yes | `Update`, chained | 1,024, 1,024 | The same | 78,566; 87,396; 77,626 | 6.5 to 7.8 | 2,290, 32 |
| Uniform | No | `Get` and `Put` | 128, 256 | 10,487; 10,731; 11,359 | 20,641; 21,747; 21,871 | 1.9 to 2.0 | 32, 32 |
| Uniform | Yes | `Get` and `Put` | 1,024, 1,024 | 51,101; 49,189; 51,756 | 77,414; 78,216; 63,205 | 1.2 to 1.6 | 41, 30 |

**On skewed keys, `Update` is about twice as fast as PostgreSQL, and a plain read and save is no faster.** The hottest key gets 3.2% of the edits, and each
of those must read the one before. That holds either system to 31 edits for each read and commit, which take about 4 ms. [`Update`](../docs/client.md#busy-records) does not wait for that commit.

| Rows | Like with like? |
| --- | --- |
| `Get` and `Put`, no batching (`separate`) | Yes. Each editor has its own client or connection, and each read and each save is one request |
| `Get` and `Put`, batching (`shared`, `shared-queued`) | Yes. One Recant client gathers concurrent calls. Four PostgreSQL sessions each read, and then commit, all the edits that wait. On skewed keys, both queue a key's editors in the client |
| `Update`, no batching (`separate-update`) | The same two requests an edit, but not the same read: editors take turns at the leader, and are given a value that may not be committed yet. PostgreSQL's editors queue for a key in their process, its fastest way of those tried. `SELECT FOR UPDATE` was not tried |
| `Update`, unchained (`pooled-update`) | As the last, with batching on both sides. Sixteen Recant clients each have one edit of a key in flight |
| `Update`, chained (`shared-update`) | **No.** One request carries several edits of a key, and PostgreSQL's client does not do that. If it did, it might approach its batched rate on uniform keys, against which chaining is 1.5 to 1.8 times as fast |

## Interfaces

| Interface | How it is called |
| --- | --- |
| HTTP | Kept-alive connections, to each node in turn. The caller parses every reply |
| gRPC | Unary calls with the generated stub and the stock codec, to each node in turn |
| Go | One client for all callers |
| Command | A process for each call. A batch is `recant import --replay`, and lists are JSON Lines |

Each caller makes one call after another, for at least half a second. An item is a record or a change. Each figure is the **worst of three runs** at `2823f66`, which waited
20, 32 and 1 s for the host. A line's best run was typically 1.15 times its worst. With so few callers, most lines show waits and not a cluster's capacity.

The bystander is another caller, who saves a record every 20 ms. CPU is the nodes' total, with the bystander's part, so it overstates slow lines.

| Scenario | Callers | HTTP, items/s | gRPC | Go | Command | CPU µs an item: HTTP / gRPC / Go | Bystander's slowest save, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `get-100B` | 32 | 14,000 | 15,000 | 34,000 | 530 | 370 / 350 / 120 | 11 |
| `create-100B` | 32 | 6,700 | 6,800 | 7,800 | 480 | 750 / 740 / 440 | 8 |
| `blind-put-100B` | 32 | 8,400 | 8,500 | 8,400 | 500 | 560 / 550 / 330 | 6 |
| `patch-100B` | 32 | 8,900 | 8,900 | 9,100 | 480 | 550 / 530 / 320 | 7 |
| `get-2000B` | 32 | 14,000 | 11,000 | 16,000 | 310 | 380 / 440 / 180 | 16 |
| `create-2000B` | 32 | 4,600 | 5,400 | 6,800 | 380 | 1,000 / 900 / 490 | 16 |
| `blind-put-2000B` | 32 | 6,600 | 6,600 | 7,100 | 460 | 710 / 740 / 490 | 15 |
| `patch-2000B` | 32 | 9,700 | 9,400 | 9,300 | 530 | 480 / 490 / 300 | 7 |
| `get-20000B` | 32 | 9,900 | 14,000 | 24,000 | 510 | 540 / 380 / 170 | 10 |
| `create-20000B` | 32 | 3,400 | 4,100 | 4,900 | 500 | 1,600 / 1,300 / 910 | 20 |
| `blind-put-20000B` | 32 | 3,100 | 3,300 | 3,600 | 510 | 1,700 / 1,600 / 1,300 | 14 |
| `patch-20000B` | 32 | 9,600 | 9,800 | 9,000 | 470 | 480 / 460 / 320 | 12 |
| `get-1048576B` | 4 | 150 | 530 | 1,000 | 65 | 12,000 / 7,200 / 3,100 | 14 |
| `create-1048576B` | 4 | 88 | 150 | 160 | 66 | 35,000 / 29,000 / 27,000 | 17 |
| `blind-put-1048576B` | 4 | 94 | 140 | 150 | 71 | 33,000 / 31,000 / 31,000 | 17 |
| `patch-1048576B` | 4 | 1,500 | 1,500 | 1,800 | 170 | 2,100 / 2,400 / 1,800 | 10 |
| `create-1024B-key` | 32 | 6,500 | 6,600 | 7,300 | 470 | 770 / 770 / 490 | 12 |
| `get-1024B-key` | 32 | 14,000 | 14,000 | 29,000 | 470 | 390 / 380 / 140 | 13 |
| `create-100-reads` | 32 | 5,300 | 6,000 | 6,800 | 490 | 970 / 850 / 570 | 10 |
| `create-1000-reads` | 32 | 2,200 | 3,300 | 3,300 | 460 | 2,500 / 1,600 / 1,300 | 25 |
| `patch-hot-key` | 32 | 9,900 | 9,200 | 8,900 | 520 | 490 / 510 / 460 | 9 |
| `create-hot-shard` | 32 | 7,100 | 7,700 | 6,500 | 520 | 700 / 640 / 500 | 7 |
| `batch-500` | 4 | 110,000 | 150,000 | 160,000 | 44,000 | 45 / 34 / 33 | 13 |
| `batch-500-one-key` | 1 | 39,000 | 49,000 | 11,000 | 6,900 | 45 / 36 / 170 | 8 |
| `snapshot-500` | 4 | 120,000 | 160,000 | 190,000 |  | 37 / 29 / 26 | 6 |
| `batch-5000` | 4 | 100,000 | 130,000 | 170,000 | 91,000 | 44 / 37 / 30 | 23 |
| `batch-5000-one-key` | 1 | 49,000 | 55,000 | 12,000 | 10,000 | 36 / 32 / 180 | 12 |
| `snapshot-5000` | 4 | 250,000 | 480,000 | 560,000 |  | 16 / 9 / 8 | 10 |
| `snapshot-30MiB-flood` | 1,000 | 260 | 600 | 29 |  | 14,000 / 7,700 / 180,000 | 108 |
| `as-of-100000-versions` | 32 | 24,000 | 23,000 | 21,000 | 490 | 240 / 230 / 250 | 16 |
| `history-100000-versions` | 1 | 34,000 | 59,000 | 99,000 | 84,000 | 35 / 22 / 20 | 11 |
| `as-of-1000000-versions` | 32 | 17,000 | 13,000 | 17,000 | 490 | 310 / 340 / 290 | 23 |
| `history-1000000-versions` | 1 | 46,000 | 67,000 | 110,000 | 88,000 | 26 / 19 / 19 | 13 |
| `scan-tenth` | 1 | 60,000 | 130,000 | 120,000 | 100,000 | 19 / 11 / 11 | 6 |
| `scan-all` | 1 | 71,000 | 120,000 | 120,000 | 93,000 | 16 / 12 / 11 | 74 |
| `audit-person` | 1 | 15,000 | 20,000 | 22,000 | 17,000 | 120 / 90 / 83 | 4 |
| `audit-busy-person` | 1 | 33,000 | 45,000 | 67,000 | 55,000 | 47 / 41 / 38 | 6 |

| Scenario | Work |
| --- | --- |
| `get`, `create`, `patch` | One record of that size, or of 2,000 bytes. A patch changes one small field, unconditionally |
| `blind-put` | Overwrites a record with an unrelated value |
| `1024B-key`, `reads` | Random keys of the greatest length; writes that declare that many reads |
| `hot-key`, `hot-shard`, `one-key` | All the writes go to one key, or to one shard |
| `batch`, `snapshot` | That many records of 500 bytes in a call. The command line has no snapshot read |
| `flood` | Each call reads 30 values of 1 MiB, all under one token. A refused call rests 100 ms, and a slow one is given up after 3 s. Neither counts |
| `as-of`, `history` | A random past version, or all the versions, of one key |
| `scan` | 100,000 or all of a million records of 500 bytes |
| `audit` | One person's 3,000 or 30,000 changes, spread through that million, with a filter for the last 31 days. The history itself is minutes old and in memory |
