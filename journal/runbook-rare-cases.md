# Rare cases of the runbook and of transactions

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
