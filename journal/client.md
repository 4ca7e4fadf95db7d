# The client: sharing requests, keeping order, noticing silence

The figures come from three node processes and one client process on a 32-core AMD EPYC that other work
kept at a load average of 30 to 50. They rank the options; they are not performance claims.

## Sharing requests without a linger

At Harbor's peak, staff make about 75,000 single reads and 7,500 saves a second. Sent one to a message,
each pays for a gRPC frame, a goroutine on the node and a majority check.

The load was 80,000 calls a second, open loop, ten reads to a patch, on 50,000 records of 2 KB.

| Option | Client CPU a call | Nodes' CPU a call | With the nodes on 6 cores |
| --- | --- | --- | --- |
| Send whatever has queued whenever the sender is free | 49–51 µs | 82–126 µs | 53–74 µs; p50 wait near 1 s |
| The same, but at most 2 reads and 4 writes in flight to a node | 31–39 µs | 74–104 µs | 32–45 µs; p50 wait 22–140 ms |

The window was kept. It costs nothing when idle, and batches grow as the node slows, which is when they
are needed. Neither option kept up on 6 contended cores. Windows of 1 and 2, or 1 and 1, and a cap of 64
items instead of 32, were within the noise (34–42 µs).

A window alone would let two stuck replies block every call behind them, and would add half a round trip
over a long link. So a held call leaves after 2 ms regardless. A fixed linger was only reasoned about: it
delays every call on an idle client.

## Two writes to one key

The first version sent a batch whole, and sorted out repeated keys afterwards: it did not retry a write
whose successor had succeeded. A seeded test with scripted failures broke that on its first seed. If both
outcomes are unknown and only the second write was applied, the retry applies the first after it.

A node that stops at a key's first failure never produces that, so relying on the node was an option. But
the client cannot check it when the reply is lost. It then sent each key's second write only after the
first had its result. That deleted the sorting code. The price was a round trip for each repeat of a key,
which [if_previous](interfaces.md#many-writes-to-one-key) later removed.

## What settles an unknown outcome

Only reasoned about. A lost attempt may still sit in a paused node's socket. After that, `exists`,
`not_found` or `actor_suspended` from a retry says only that it has not been applied yet: the key may be
deleted or created, or the actor resumed, before it arrives. A version never returns, so
`version_mismatch` is the one refusal that settles it.

## Noticing silence

gRPC's keepalive cannot go below 10 s, so the client probes with a routes call when a reply is late. It
probes on the late connection itself, to catch one dead connection beside a live one, and doubles the
timeout after each miss because the probe queues behind that connection's data.

At 10,000 calls a second, with one node of three out for 3 s, no call failed. The slowest took 184 ms
after SIGKILL, 935 ms after SIGSTOP and 19 ms after SIGTERM (one run each).

## The rules in full

- **To the leader.** Each key goes straight to its shard's leader. The routes are fetched again when a
  reply says that they changed, or a node fails. Any node forwards, so a stale route only costs time.
  A client that makes no gets or writes asks every 5 s whether nodes have joined.
  A working leader is not given up on the word of a node that holds no replica of the shard.
- **With witnesses.** A read of one key asks a follower for its term while it asks the leader for the record, and two followers with five replicas. If they agree,
  the read has taken one round trip. Otherwise, or if the leader is busy, the leader confirms itself.
- **Past a late leader.** A read of up to 8 keys that has taken twice the usual time, and 3 ms more than it, goes to a follower too. A leader that is answering other calls gets twice that. That **hedge** is as fresh as the leader's answer. One read in five may have one.
- **In two lanes.** Gets and writes of up to 8 items have their own connection to each node. Larger
  batches and all other calls use a second one. A large batch is sent 10,000 items or 8 MiB at a time.
- **Sharing requests.** A small call leaves at once, unless its node already has 2 shared reads or 4 shared
  writes in flight. It then leaves with up to 31 others when one of those returns, or after 2 ms at most.
  A node whose replies have for 100 ms taken 10 ms longer than its quickest of their kind is crowded. It gets one shared read and one shared write at a time,
  and calls wait as long as that excess, up to 50 ms.
  In a large cluster, a node's part of a job's batch is small. Parts of up to 64 items share requests in the same way, though [not held once they pass 64 together](nine-machines-again.md#switches), up to 256 items
  and 20 ms, and are marked so that they still give way to people.
- **To a few nodes.** Audits and other calls that any node can answer take turns among eight nodes, which each client picks at random.
- **Round failures.** A connection that owes a reply and is quiet for 50 ms is probed. It is given up as soon as one of the node's peers says that the node is silent, or if
  the probe takes 750 ms more than twice the last one, not counting time in which the client itself got no CPU. So a cut-off node is usually passed over in a quarter of a second, a paused one in 0.7 s, and a killed one at
  once. The timeout doubles, up to 12 s, each time that it is missed with no reply between, so that a slow
  network still gets a large batch through. A failed node is dialled again every 250 ms.
  A long call that is past `RetryFor`, such as a verification, cannot go elsewhere. It waits until its node has left a further probe unanswered for 12 s. So does a get or a write that its node has worked on for 500 ms.
- **Through a clean stop.** A node that stops takes no new calls, and those go elsewhere. The client waits up to 5 s for the answers
  to the calls that it had taken. Only one that is still unanswered then has an unknown outcome.
- **Round lost shards.** If a node cannot reach a shard, that shard's calls try the other replicas for 3 s,
  in requests of their own, so that they hold up no other shard's. So do the calls for a shard with no leader. Up to 512 of those wait at a node, and as many batches; the rest back off.
  A transaction across groups, and a write with `Resolves`, never shares a request, as it may wait for a shard other than the one that it is sent to.
