# The service layer and its transports

Figures are from a shared 32-core AMD EPYC machine with other work running, with `-cpu 2`, one run each.

## Buffers for gRPC

A stream has to carry about 500 MB of values a second. Reading grpc-go's default pool showed that it has no tier between
32 KiB and 1 MiB, and that it clears a buffer's whole capacity on each use. So `vtcodec` has its own pool, with a tier for each
power of two and no clearing. `go test ./internal/base/vtcodec -bench .` encodes and decodes replies of 2 KB records:

| Records | Standard codec and pool | vtproto and our pool |
| --- | --- | --- |
| 1 | 3.7 µs | 2.9 µs |
| 20 | 81 µs | 46 µs |
| 500 | 1.24 ms | 1.36 ms |

I expected a gain everywhere. At 500 records there is none: that message fills the 1 MiB tier anyway, and most of the time
probably goes to allocating the decoded values. Decoding in place would remove that, but then a kept value would pin or outlive a
pooled buffer. I did not try it.

## Streams

One goroutine reads, and a worker both serves a request and sends its reply, so a request changes goroutines once. A separate sender
would add a second hand-off; that was reasoned about, not measured. `go test ./internal/api/grpcapi -bench .`, with client and server
sharing the two cores and a backend that does nothing: 9.9 µs for a single get (100,000 a second), and 1.1 GB/s in gets of 500.

A reply's size is unknown until it is read. Charging each get its worst case, 32 MiB, would leave four batches in flight. So the
budget charges a guess, and a second bound drops values that a slow client has not taken. What remains unbounded by either is the
memory of gets that are being read at the same moment.

`GracefulStop` waits for streams for ever, and a blocked `Recv` ends only when its handler returns. Hence the reading goroutine, and
a handler that takes the whole budget before it returns: that one step waits for what has started and shuts out the rest.

## Decoding before trusting

An empty write is 2 bytes on the wire and about 200 in memory, so a 64 MiB message could decode to 6 GB. The generated handlers
also decode before any interceptor sees the token. Calls are therefore bound by hand: authenticate, walk the bytes, then decode.
The walk refuses unknown fields too, since a filter that a node ignores would widen a rollback. Fuzzing found one mistake, in the code
that recovers a refused request's ID: it assumed that tags are encoded minimally.

## Tokens

Checking a signature took 90 µs, more than the budget for a whole change. A known token takes 0.13 µs
(`go test ./internal/access/auth -bench .`). Validating a 170-byte patch takes about 0.5 µs (`go test ./internal/api/service -bench .`).

Page cursors began as checksummed text. But a scan's cursor holds its snapshot, so a reader could have made one up to read the past,
which takes the role auditor. And a conflict list's cursor holds a key that may be outside the token's prefixes. The service now
encrypts and authenticates every cursor, deterministically, so that a repeated request still gets identical bytes.

A query that reaches past a token's prefixes is refused, not narrowed, because a short audit looks like a complete one. A rollback's
key and conflict lists are filtered instead, since the key list has no prefix to ask by.

## Vouching

The plan was to record each vouch in history before acting. That deadlocks in the one case that vouching exists for: with one of
three nodes dead and another rebooted, no shard can take the record. It now tries for 2 s, then acts and records afterwards. A node
that dies between the two leaves a vouch unrecorded, and an operator who got no reply. On a local cluster with one node killed and
another emptied, the vouch returned in 2.7 s, was in history, and writes resumed.

## HTTP under load

A one-off check on three local processes: 64 callers each patched a 2 KB record on one node and read it back on the next, for 10 s,
with idempotency keys and the causal token. It made 64,980 writes (p99 14 ms), and 60,319 (p99 16 ms) when one node was killed
after 4 s. Both times every read saw its write, and history held exactly as many changes as were acknowledged.
