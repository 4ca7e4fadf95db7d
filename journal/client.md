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
