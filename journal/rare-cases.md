# Rare cases that the manual leaves out

These still hold. The manual gives only the rule.

## The runbook

- If a write to its disk hangs for 15 s during a stop, it says so and exits with 1, though Linux keeps a process on a frozen volume until the thaw. A hang that begins only as the store is closed is not reported.
- Under a CPU quota, jobs' batches and background work take more than their [reserves](../docs/architecture.md#people-first) only while the node is within 92% of the quota. People's requests and the reserves are not held to it, and once they use it up the kernel stops the whole node until the next period. So prefer a set of cores to a quota. A node counts only its own time, so give each its own container.
- On Linux a reboot voids the mark wherever it is; elsewhere, choose a folder that a reboot empties. With no place for the mark, as on macOS, a node logs a warning and runs. Each start then counts as a reboot.
- Salvage: The changes are yours, and of now, so an undo by actor or time does not select them. A row keeps its `run` if all its changes, and all of its set, are of that run. One that has lost a run is a conflict. Each row declares what its lost changes had read, and one that had read another lost write becomes a conflict of [the recovery](../docs/gaps.md#what-was-built-on-lost-writes). A record that has changed since is left alone, and its row fails, with the rows that lost transactions join to it.
- `salvage/NAME.jsonl` has the rows of one node's file alone. Release 0.3.0 wrote no `txn_changes`, so its transactions are all held back, unless you add that count to their lines. Its `NAME.jsonl` can divide them.
- A join token can be made until an eighth of the disks' reserve is left, and one from before works after that too.
- `RecantTimeInDoubt`: Replies wait for twice the doubt, to keep changes in order. The node has been cut off from most nodes for over 20 s, or its round trips take over 10 to 20 ms, or the time was set back.
- `RecantWaitingForTime`: No running node has kept the time, and either under half the nodes are up, or their clocks differ by over 2 s. `recant cluster status`, `/readyz` and the log say which. Start more nodes, or mend the clocks.

## Transactions

- Only `recant history` is bounded by its record's own versions, unless an outage has put one over 17 s past its commit time.
- Only a transaction whose rows come to over 32 MiB is divided, among pages of the usual size. Each but the last has `divided`. Release 0.3.0 could write such undos and resolves, and since then it takes `fields` and very long names.
- Toward a unit's limits: An edited key counts as if it were not.
- A unit's rows in indexes are up to three for each indexed field that changes, each with the field's value and the key.
- A linked key that has changed is a `version_mismatch`. So is an `as_of` from before an upgrade that traced the rollback again.
- A rollback first finds its units, which needs every shard, as does reverting them. That is quickest if its selector names whole transactions, and few share a key. It is cancelled, with a warning, if they are too many for 1 GiB of its driver's memory, which takes over 20 million changes, or have a key outside the prefixes of the token that created it. So it is if a recovery takes a shard back to before that; create it again then.
- Shards finish or drop a dead node's transaction within 2 s, plus a few of their own round trips. They wait longer only for a node that still answers.
- If a link between two shards of a transaction fails, they ask each other through other nodes.
- If a [recovery](../docs/gaps.md) has lost a part of a transaction, its repeat writes nothing. It gets `invalid`, with the transaction's ID.
- `partition add`: Each request is on record in `_partitions`, and a [read-only](../docs/backup.md#a-planned-move) cluster refuses it.
- `partition add`: A request that was refused under the prefix keeps that outcome.
- A job that walks by customer also touches fewer groups with each batch.
- Release 0.2.0's Go client still works, and nodes pass on its calls.

## Time

A node that has no news of a keeper for 1.5 s claims the part, as it does if for 3 s most nodes have not followed the keeper over quick links.
The best claim spreads with the heartbeats. The new keeper goes on from its own span, and narrows it only while most nodes follow it. So
there is no election, and the control group has no part in it.

## The control group

- With one replica, the control group starts on one node if there are fewer than three, and shrinks to one if a holder is drained or removed and fewer than three nodes are usable. It changes size in one move.

## Rollbacks

- Patches stored by 0.1.0 do not record whether they had a condition, and `unconditional_actors` does not count them.
- For `before_from`, a group looks at the nearest 100,000 changes at most, and counts only those that the selector names.

The trace has the last word. A stored resolve is tainted, and its key is an open conflict, if it read any of these:

- A tainted version of a key that its write or transaction did not write. Release 0.3.0 accepted those.
- In a transaction where it read other keys, a tainted version that a revert or one of this rollback's resolves had followed, or over 1,000 changes.
- Before format 4, a tainted version of its own key, from between the cut and the one that it replaced. A `restore` could bring back such a version. If a scan read it, every key of the transaction is open, since the scan counts for them all.
- For the review of a [gap](../docs/gaps.md), a version that the gap lost.
- The count `deleted` is absent if the work began before format 3.
- Until format 5 is finalized, a search tells every group of every tainted version, gives way to windows past 8,192 different scans and lookups in one group, and begins again with a new driver.
- The windows of the traces that a node drives share a quarter of `--cache`, between 128 MiB and 1 GiB for every 32 nodes, and shrink to 32 KiB a group as it runs out. Rollbacks that are not planning or running have their own room of the same size for searches, for windows, and for following.
- A plan's `brings_back` reads the record of every rollback there has been. A new leader reads the whole conflict index of each rollback that has an open conflict in its group.
- A node holds the states of its groups' tainted keys, 80 bytes each, in as much memory again. Beyond that it reads them back from its rows in passes, and slows down.
- Tainted keys under a prefix that a change has declared a scan of are also held in an ordered index, at about 150 bytes each, however many there are. Past 16 such prefixes, every newly tainted key is.
- A conflict's transactions are looked for among its newest million changes. Past that, in a group that has had any transaction, it counts as linked to more than one resolve can settle.
- A finished rollback costs two calls to every group for each window that wakes it. Every window does if its selector goes on matching new changes, or if its keys found no room.
- The marks of later writes, for a rollback that damaged 100,000 keys or more, wait up to 8 seconds more while other rollbacks decide their keys.

## Security

- Until a node knows the agreed time, it judges expiry for those by its wall clock. If that time is set back, revoked tokens stay void, and so do expired ones: the cluster also counts how long it has run, and reads a provider's clock when it fetches the keys. A spell in which every node was off counts by the agreed time, for a week at most. So a token can also end before its date, and the refusal then says why: the clock of the server with the keys is ahead, or the nodes started with their clocks ahead. One of the cluster's own, or a join token, is refused while the time is before its issue by more than its lifetime and more than five minutes.

A node tells an old file by a mark beside [its boot mark](../docs/architecture.md#restarts-an-old-disk-never-votes). Only its groups can tell whether it has run on another machine meanwhile.
So after a restart it counts again once it has fetched the policy, or one of its groups with other voters has confirmed that it has not. After a reboot or a move, the changes
that it saves count only once all of its groups know of that.

- Until half of the earlier keepers know of the new ones, a change must be saved by half of both. Removed nodes are not waited for.
- A node is fenced: Its status and a recovery need a token that both its own policy and that of the nodes that have gone on accept. While it [reaches none of those](../docs/promises.md#the-boundary-of-the-fault-model), its own decides. A recovery from it never fences one that it reaches.
- If the cluster's time has been set back, a revocation also covers a provider's tokens that are dated up to the latest time which it has shown. So it stops that user until then.
- Tokens from the provider's users: They go back to whoever had set the provider, unless it is kept. Keeping it does not cover those from before an edit of `issuer` or `audience`, one that narrows `clients` or `email_domains`, or any among the rules up to the last that gives `operator`. Nor does it cover those from before the provider was removed, even if the same one is set again.
- Over nine issuers in a row: A token names the first and the last eight by ID, and the rest by subject. Revoking any older token of such a subject then ends it too.
- Certificates that 0.1.0 made last 30 years.
- Revocations still reach the users that release 0.2.0 renamed.

## Clusters

- A node's only group moves to an added, empty node that has the room to split it. A disk that fills just as its group ends holds up the heirs on that node until it has room.
- A leader whose write has waited for ten seconds hands over. If its buffers fill first, it is replaced, and passes its calls on after three seconds; a write in flight with no idempotency key ends as `outcome_unknown`.
- To bring them the layout, the control group's nodes call on dead, empty and removed nodes, 32 at a time and twice a second.

A copy for a group that has all its replicas, as after a join or in a drain, keeps few bytes in flight, so that the two nodes' other
traffic does not queue behind it. The limit is 256 KiB, or what 125 MB a second needs over the path's round trip, up to 8 MiB. Any other copy,
such as one that replaces a lost replica, may have 8 MiB in flight. The history that follows a first copy always keeps few. The choice is made as a copy starts, and stands if a replica is lost midway. There is no limit on the rate itself.

## Storage

| It finds | Result |
| --- | --- |
| A label of another node or another cluster | It refuses |
| A missing or damaged label, beside a sound one of its own | It writes the label again. But it refuses an unlabelled log from release 0.1.0, and an unlabelled store beside a log that it has used |
| No data | It labels the folders, and fills them from the other replicas |
| Data with no sound label | It refuses, unless `node.json` is from release 0.1.0 and has no checksum yet. Then it [compares both with its peers'](../docs/formats.md#folders-from-release-010), and adds the labels and the checksum once all its replicas follow their groups |
| A restore's `node.json`, and a store that it has not opened yet | It refuses unless every file has the name, the size and the first and last 4 KiB that the restore left. `node.json` has a hash of those |
| A restore's folder that has never run, and no store | It refuses, unless there is a file `data/accept-loss` |
| A `node.json` that does not match its checksum | It refuses |
| A log, a state or a column's newest segment in a later format | It refuses |

Two more rules guard data that has no label yet. A copy never replaces history that it does not begin with: the node is fenced instead.
And a replica that the layout no longer lists is deleted only once a listed one, or one of each heir, has shown that it holds that history. Only a node that is removed from the cluster does not ask.

- Vouches in format 2 left `stand_in` in `node.json`, which is ignored, and `branches` in the layout, by which a node still refuses a layout that the vouch gave up.
- Data with no stamps, as from release 0.1.0: It refuses if it has run and only one of the two is empty. Otherwise it adds the stamps with the labels.
- Kits hold their copies until format 5 is finalized.

A follower that has spent half of [its reserve](../docs/architecture.md#restarts-an-old-disk-never-votes) leaves new changes to the other replicas, and its leader offers them again once a second.
It does take those that have stayed uncommitted for 200 ms, as its answer is then needed, and reads would wait behind them. It then first takes what it has missed, 1 MiB at a time, from its leader's memory or log. It leaves a sixteenth of its reserve. What it takes counts four times against its free space until a flush has stored it, so a large backlog goes in parts that are up to 30 s apart.
It takes no copy. So one whose backlog does not fit, or has left its peers' logs, counts as down until it has room or [is replaced](../docs/cluster.md#disks-of-unequal-size).
Operators' orders and revocations go through in that way while a majority, the leader among them, has an eighth of its reserve. A follower past the half counts towards that only if it lacks at most 256 KiB of the log.

## The API

- A node of 0.4.0 gives no permit, and honours none.
- A stored lookup with no bound, which only release 0.3.0 wrote, reads every record that has its field.

## Evidence

- Until format 5 is finalized, `verify` checks neither the live state nor the index of reads.

To verify an old checkpoint after a restore into more groups, the node that you ask reads one replica of each and hashes them itself,
so all history passes through it, once for each copy. Such replicas pass or fail together:

- An altered or inserted change is still traced to its node and group. For any other difference, the report lists the nodes that it may be on.
- If one of them cannot be read, all are listed as not checked.

## The archive

With `--keep-local` under 20 minutes, the repeat of a write may need the archive too. So may a put that declares a page from before `--keep-local` and a read of only some fields, unless it also declares a whole read of the version that it replaces.
Two kinds of recent conflict rest on archived changes, and `no_merge` then says so:

- One that the undo of archived reverts, or of a list of archived versions, has overtaken. Its lists have `(more)`. A filter by actor or field waits, as does a resolve without `alone` in a group that has had transactions.
- One with a later resolve that read an archived version, if that was a write with `resolves`, was from before format 4 or was later repeated, or if either rollback undoes reverts. Its merge can wait, as can a filter by `mergeable`.
- In a folder, it reads back through the same open directory as it finds the marker in, so a mount may come and go at any moment.

## Backups

- The rows of a backup by 0.1.0 are not signed.

## The drill

- When a kill came too late, the drill stops the next node for 20 ms at a time until the kill, so that its groups finish last. After seven tries it fails.
