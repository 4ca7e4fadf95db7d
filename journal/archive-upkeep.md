# What the live state's upkeep reads

**The problem.** With an archive, three background jobs read about 50 times for each change, over a group's three replicas. At Harbor's size that is 85,000 reads a second on a disk
sized at 100,000. We knew from a count on one replica of 20,000 records at Harbor's ratios: 76 changes for each key above the floor, 0.54 in a raise, and a cache of 6% of the revisions.

**The roofline.** A new kit is the key's last one and a revision. Revisions lie in order, so that is one random read for each kit: 0.8 for a change in a raise, as some keys change twice, and 1 in a follower's sweep. A scrub needs none.

```sh
go test ./internal/store -run '^$' -bench Upkeep -benchtime 1x
```

| Reads for a change, on one replica | Before | After | By arithmetic, at Harbor's size | What changed |
| --- | --- | --- | --- | --- |
| Raising the floor | 10.1 | 1.2 | 1.0 | A version was current at the floor if it is a head, or a later change's `prev`. The raise already read those change records, to find reverts. So no key is walked back, which took 14.8 revisions. Each kit starts from its key's at the old floor |
| A follower's sweep | 5.7 | 0.1 | 1.1 | Each kit starts from its key's at the last sweep |
| A day's scrub of the kits | 3.2 | 0.2 | 0.2 | Kits are taken apart into claims, which are sorted by version and compared with history in order |
| All replicas | 51 | 4.4 | 5.8 | |

The count differs from a real disk's in two ways. It takes each block of change records for a read, which is 1.1 of the raise's 1.2, where a disk reads 128 KiB ahead. And among so few keys, old kits share reads, as Harbor's will not.
The fourth column corrects both. **So the target of 10 is met, and the goal of 3 is not.** To reach it, old kits would have to be read in their own order and the new ones sorted, which writes each twice more.

## Options

| For the floor | Outcome |
| --- | --- |
| **Scan the change records above it** | Built. It stores nothing, so data in any format, heirs and copies need no new case. It reads 2.3 KB and takes 26 µs for each change that the floor passes, and both grow with `--keep-local` |
| Keep the list of versions at the floor in a file, and scan only what the floor passes | Reasoned. It would save those 26 µs, or an eighth of a core on each of Harbor's machines. The file would need its own proof, and the scan would stay for when it is missing |

Reverts were each followed back to the floor too, at every raise for 35 days. Now only those that restore a version which was replaced before the floor are.

A first form kept only the heads up to the floor. A part that lies across the new floor then lost its later heads' kits, which the test with crashes found at once.

| For the scrub | Outcome |
| --- | --- |
| Remember which parts have been compared, and then check only a strong hash | Reasoned. At 2.16 changes a day, 88% of kits are new at each daily pass |
| Sort the claims of a few million kits in memory | Reasoned. That is a twelfth of a group, whose claims lie too far apart to share reads |
| Read the kits again for each range of history that fits | Reasoned. About 25 rounds, so 60 KB for each key, where random reads took 28 |
| **Sort them through a file** | Built. It writes 148 bytes for a change, and holds at most 48 MiB, and 96 KiB for each such run. With no room on the disk, kits are compared one at a time |

The scrub is as strict as it was. A test alters each byte of a kit in turn, and cuts it there, under right checksums. The old scrub and the new find every one.

## Indexes

The scrub loaded every part's index and kept it, about 6 GB on one of Harbor's machines. It now holds one part's at a time. Sweeps and raises need a group's indexes, to find
old kits, so a follower frees them afterwards. Groups take turns, so that is about 1 GB at most.

## Pebble's filters

A table's Bloom filter is one block. Once the last level's filters outgrew Pebble's cache, a batch of heads read whole filters again. This table has bytes read for each key, in batches of 250 random keys
that exist, with a 16 MiB cache, as from `--cache 256MiB`. Rows came a million to a commit. Bold is what is now chosen.

| Rows | All filters, as before | All but the last level's | None |
| --- | --- | --- | --- |
| 5 million | **3,170** | 4,749 | 13,476 |
| 11 million | 44,440 | **4,126** | 13,703 |
| 17 million | 90,652 | **4,340** | 15,420 |
| 29 million, just compacted | 178,418 | **3,265** | 3,562 |

In the last row a key took 156 µs before and 8 after, on a busy machine. Pinning the filters would save an absent key its one block, but would take 1.25 bytes a row beyond `--cache`, index rows included.
A first rule dropped all filters once the upper ones filled half the cache. The third row showed that to be too early.
