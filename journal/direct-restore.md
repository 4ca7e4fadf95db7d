# A restore whose time follows the live data

## The problem

A restore applied every change to every replica, on one machine, at about 240,000 changes a second. By arithmetic Harbor's first year would take 77 days, and 885 TB on a cluster of 168.
Wanted: ten times the history in at most 1.5 times the time, disks of a fifth of the history, and no machine that passes more than its share.

**The roofline.** A node cannot serve without its heads, its current values and the segments that it appends to. So the least is to fetch, hash and write those once.

## Options

Only the choices were built. The others were weighed by reading the code.

| Question | Options | Chosen, and why |
| --- | --- | --- |
| Where old history is read | From the pieces; from bundles beside them | Bundles. A piece is 32 MiB under one hash, with no index, so each look-up would fetch all of one. With bundles the restored store is simply one whose history has been evicted, and no reader changed. The price is that the place holds history twice |
| Who makes an image | The command, in a store of its own; a replica | A replica. The command would need no new call, but the cluster could not sign what it has not seen, and the command would need room for a group's live state |
| Of what moment | The cut; any earlier one | Earlier. A cut falls inside an entry, and columns cannot be pinned there. An image has only what follows from history, so the pieces lead from it to any later cut, as they do from a prepared restore, and the rows are the cut's own. A parent's image so serves its heirs too |
| How often | With each backup; by size | Once the history since is as large as the images. They then cost at most as much as history, and a restore loads at most twice their size. At a quarter, a restore would be quicker at worst, and images would be four fifths of all that is sent |
| When the nodes load | While they serve, as in healing; before they open the store | Before. Healing asks peers, and here none has anything. Replicas that load the same entries start level, so Raft, the doubt of old disks and the gap are as in any restore |
| Where the order is kept | A file beside the data; the identity | The identity. Three folders whose copy had lost that file would have formed an empty cluster |
| Kits | The source's parts; built for the heads | Built, as for a healing peer. A source with no archive has no floor, and one with an archive has garbage in its parts |

**Signatures.** Each new image would have had to hash all old segments again. Instead the cluster signs a running hash of the bundles' descriptions, and is given that statement back. It checks that its own history
passes through the statement's place, and goes on. The same statement lets an image that broke off go on at another replica. It names the image's shards, since two heirs have the same chain until one takes a write.

**The place is the last of the archive's locations.** A moved archive was already read that way. It is never written to, and cannot be set as the archive.

**The copy** is each leader's. A bad bundle keeps its row from passing, so the alert stays, while a place in memory goes on with the others. The last step waits until every voter sees the archive's marker, or one with
an unshared folder would go on reading the backup unnoticed. Afterwards the scrub no longer counts what the place has, but puts a lost bundle back from it.

**A wrong guess:** that leaders should report what is uncopied, as they do the archive's size. A group with no leader then looked done, and an operator might have deleted the place. Every replica now reports its share.

## Figures

The backups had 100,000 of the drill's records in six groups, with 10 or 100 versions each: 1.0 and 10.0 million changes, and 297 and 1,935 MB in a store. `scripts/time_restore.py` restored each in turn to six nodes
with three replicas, and timed until a write was taken. They had 19 cores of a machine at a load of 35 to 115, so no figure is from a quiet one.

| | 10 versions | 100 versions |
| --- | --- | --- |
| Direct, in memory-backed files, 9 runs | 1.65 to 2.46 s, median 2.20 | 1.78 to 2.39 s, median 2.09 |
| Direct, on a disk that others shared, 4 runs | 1.68, 1.95, 2.17, 2.40 s | 1.89, 8.50, 2.28, 3.22 s |
| Through one machine, in memory-backed files, 1 run | 15.8 s | 116.8 s |
| History and live state on a node: direct; through one machine | 220 MB; 152 | 217 MB; 997 |
| All that a node had read by then, from the place, its own disk and its peers | 359 to 390 MB | 309 to 511 MB |
| In the place: pieces; bundles; images | 203 MB; 80; 267 | 1,333 MB; 1,718; 248 |
| To take the first backup; its images | 6.0 s; 6.5 | 40 s; 7.0 |

The run of 8.5 s was not explained. The medians on that disk are 1.33 times apart. With 10 versions a direct restore leaves more on a node, as it has the kits too.
Both backups were taken just after their images. One that is as late as can be also replays as many bytes of history as the images have. What images cost a busy cluster's callers was not measured.

**Small disks.** The larger backup went from SeaweedFS, through TLS, to six nodes that spoke TLS and had 360 MB each. Their keys could only read that bucket. One node was killed twice as it loaded. The cluster served after 3.3 s,
and gave its oldest changes in 0.07 s. `verify` found all 18 replicas intact in 230 s. The 1,717 MiB were copied to an archive in 34 s, the backup's bucket was deleted, and `verify` passed again. The fullest disk then had 217 MB.

## What is left

- The rows of the chain and the index are in the copy, at up to 2.5 bytes a change, or 0.4 from a cluster with an archive. They could be fetched after the start, as a healing replica's are.
- A node that is killed begins a group's copy again, though not its kits.
- A former key's statement is not passed on, so the first images after the authority is replaced send every bundle again.
- Heirs each read the bundles that they share when the first images are taken.
- [A later page](proving-a-backup.md) has how an image and the copy came to be proved.
- A backup still passes through one machine. With bundles in the place, its pieces could go.
- The index of reads is not in an image, so the first summary or trace of old history builds it from the place.
