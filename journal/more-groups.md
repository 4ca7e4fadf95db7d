# More groups, with all history

Groups now also [split while they serve](splitting.md). This page is about the restore, which came first.

## Problem

A cluster has two groups for each founding node, and neither a running cluster nor a restore could change that. Three nodes could grow to 6 leaders and 18 disks.
Beyond that the records had to be copied to a new cluster, without their history, which is what the product is for.

## Options

Only the last was built, so the others' costs are reasoned.

| Option | For | Against |
| --- | --- | --- |
| Many groups from the start | No mechanism | [Measured](scale.md#the-number-of-groups): 17% more CPU with 8 for each node, and 29% with 32, paid by every cluster that never grows. It does nothing for one that exists |
| Split online, with the heirs sharing the parent's segments | No stop, and nothing is rewritten | Every reader must skip the other heirs' keys for ever, and a moved heir takes the whole parent with it, so no disk is relieved |
| Split online, by rewriting in the background | No stop | See below |
| Replay the change feed into a new cluster | Uses the public API | Versions would be new, so declared reads, outcomes and checkpoints would all be wrong |
| Divide a backup as it is restored | One process, no concurrency, and the old cluster is untouched | A stop, new keys and tokens, and all data through one machine |

An online split needs all the dividing that was built here, and then a point in the parent's log at which its heirs begin. That point would have to be safe against
[old disks](old-disks.md), which may predate it, moves in progress, and layouts of different ages. Routing, clients, traces, pins, relays and retry fences all take the set of
groups as fixed for a process's life. A mistake in any of them gives a short audit or a missed conflict, with no error. A cluster needs this once or twice in its life, so a planned
stop was the better price. The dividing takes rows and fragments and gives rows and fragments, so an online split could use it.

## What made it small

- **A change's stored bytes rest only on its own key.** Deltas, skip pointers and reverts never cross keys, so changes move byte for byte and nothing is encoded again.
- **Cursors are versions or keys, never log positions.** "Every target up to here is decided" is true of each part if it is true of the whole. So a running rollback carries on, and there was no need to refuse one.
- **Only division is allowed.** Two groups can give the same version, and a history is indexed by version, so joining would have to change versions. Any multiple of the count divides the shards' ranges cleanly, and so does one group for each shard.

| Rows | Go to | Rejected |
| --- | --- | --- |
| Fences and suspensions | Every heir | |
| The trace | The heir with the rollback's record | |
| Decisions and skips | Each key's heir, with the tallies counted again | Exact targets for each heir need a scan of history for each rollback. Only the progress by group shows them, so they are shared in proportion |
| Dockets | Each key's heir, unpacked | Dropping them loses the marks on reads until they are filed again. Packing them again is unsafe: a delivery that the backup cut short would add blocks that overlap |
| Retries | The heir that has the version in the row | A row has only 32 bits of its key's hash. A copy for every heir would multiply up to 20 minutes of writes |

A row of an unknown kind fails the restore, so a new kind cannot be lost in silence.

## Old checkpoints

A chain is over one old group's changes in order, so no heir can check it alone. One choice was a signed statement that links the old chains to the new, but that asks the auditor to trust
whoever ran the restore, which is when history is easiest to alter. Instead the asked node merges one replica of each heir and hashes that. It proves what it did before, and takes about
twice as long: 4.5 s for 2.6 million changes in 48 groups, against 2.6 s in the original 6, in one run each. A change in the wrong heir would pass the chain and be invisible to reads, so the merge checks each key's group too.

## The stop

A last incremental backup takes a second or two, but the restore after it would still read all history. History is only appended to and rows come last, so `--prepare` loads history beforehand
and the last run adds to it. Each piece is one entry on every replica, so a replica's stamp says where to go on. The same lets an interrupted restore resume. The prepared folders have no identity, so none
can be started half full. [runs-parts.md](runs-parts.md#backups) has the times.

## What measuring found

All with 2.6 million changes on three nodes, on a busy machine, in single runs.

| Symptom | Cause | After |
| --- | --- | --- |
| 3.3 GB of memory for 6 groups, and 7.0 GB for 512 | Each replica kept buffers the size of the largest piece that it had loaded. Restores had always done so | 2.5 and 2.2 GB |
| Adding the rows took 3.9 s for 6 groups, and 14.7 s for 512 | Checkpoints and compactions rested for four fifths of their time, to spare writes. Stores were also opened and closed in turn | 0.7 and 2.6 s |
| Now and then one node took 14 to 19 s to start | Pebble's `Open` waits for a compaction that is due, and that too rested. Any restart could meet it | About 1 s, in nine of nine |

I first put the last down to the busy machine, as four repeats did not show it. A stack dump of a slow node did.

## Checks

A drill ran with a node killed, beside 34 backups and as many runs of `--prepare`, of which 14 were killed at random. The finished cluster, copied with `rsync`, gave the same audit, scan, outcomes and conflict lists, verified
the old checkpoint, and passed another drill. The last `rsync` had 19 of each node's 295 MB to bring up to date. Forty seeds of `TestMoreGroupsChangeNoAnswer` passed. Four planted mistakes were each caught: dockets or retries sent to the wrong heir, and a
rollback's or a resolution's cursor dropped.
