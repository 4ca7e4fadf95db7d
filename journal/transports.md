# From the caller to the service

## The problem

In `standard`, gRPC's writer alone took 9.7% of the servers' time. In `desk`, gRPC's and net/http's own goroutines, the switches between them and the growth of
their stacks took about half, and passing calls on to leaders a quarter. Reading the values took 3%.

The least that a single call can cost is one read and one write of a socket, and a wake-up: about 40 µs on a quiet machine.

## How it was measured

The machine's load average was 50 to 125 throughout, and a call cost two to three times what it does on a quiet one. **Only ratios mean anything, and a single pair is good to about 15%.**
Unless a row says otherwise, two builds ran at the same moment, each with three cores for its three nodes and three for its callers.

The single calls came from a throwaway program in `desk`'s shape: 200 callers with a connection or a Go client each, in a closed loop of ten reads and a patch, on 30,000 of the drill's records.
It checked no answers. The drill's own `desk` could not rank the builds here: no build held the gates, and its export takes whatever CPU is left. At 600 saves a second, with
every answer checked, the staff's p99 was 3,868 ms on the release and 133 now through gRPC, 2,026 and 102 through HTTP, and 113 and 69 through the Go client.

## Where it ended

Two pairs, with the cores swapped, at 282aeff. That build also has the [new scheduler](scheduler.md). Both builds were called by today's Go client.

| Interface | Visits a second: release | Now | Ratio | Servers' µs a call: release | Now | Callers' µs a call: release | Now |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Stock gRPC stubs | 719; 583 | 1,287; 1,256 | 1.8; 2.2 | 371; 449 | 193; 193 | 199; 235 | 157; 145 |
| HTTP | 703; 621 | 1,920; 1,733 | 2.7; 2.8 | 381; 436 | 138; 150 | 73; 85 | 55; 56 |
| The Go client | 1,502; 1,263 | 2,063; 1,809 | 1.4; 1.4 | 164; 200 | 116; 126 | 117; 137 | 104; 112 |

The Go client missed twice the release. It already had one stream to each leader, and about a third of what is left is the kernel's work on sockets and threads.

## Each step

| Step | Single calls, servers' µs a call | `standard` at its peak, changes a second |
| --- | --- | --- |
| A gRPC server of our own (dff4c32) | Stubs 295 to 188, the Go client 144 to 106. One after the other | −2% and +11%, in two pairs |
| [Witnesses](witnesses.md), shared calls to leaders, and [a cheaper second round](reads-that-agree.md) (4280c9c) | Not seen: stubs 188 to 220, minutes apart, which is the noise | +15% and +7%; CPU for a change −12% and −9% |
| Plain HTTP outside net/http, with no second scan of the value (78e7151) | 350 to 173 against the day's first build, so with the step above and the scheduler | |
| Reads count towards beats (ca8767b) | Stubs 219 to 169, the Go client 192 to 175, HTTP 181 to 178 | |
| They count only while the cores are mostly in use | Stubs 186 to 192, the Go client 130 to 139. But 32 callers who only read, on six cores, got 45,000 a second from one Go client and not 22,000 | |
| A stream's requests on shared workers, with no goroutine to read (018af56) | The Go client 151 to 132 | |

The callers' CPU for a change in `standard` moved with the servers': 67 to 71 and 69 to 63 µs for the first step, and 76 to 71 and 66 to 59 for the second.

## A server, and not a protocol

A leaner protocol for the Go client would have helped neither stock stubs nor other languages, would have broken `Config.DialOptions`, and would have needed gRPC beside it for old nodes.
Most of the cost was in grpc-go's server, and not on the wire. So `base/grpcserve` speaks the same HTTP/2, with x/net's framer and HPACK:

- Whoever has a reply writes it, with `writev`, from where the values lie. Under TLS they are copied once, as records need.
- A stock client pings after each reply, to size its windows. The answer now waits up to 100 ms unless a window is in the way, so 200 calls take under 220 writes.
- Workers are a stack shared by all connections, so the next call gets warm memory.

The price is about 1,350 lines that must keep HTTP/2's rules. It is fuzzed, and tested against grpc-go. gRPC's C core passed a check by hand, with replies of 12 MB, streams, errors and keepalives.
No proxy and no Java client was tried. Calls between nodes still use grpc-go's server.

`base/quickhttp` takes a connection from net/http at a plain `GET` of a record, and gives it back at the first request that is not plain. It never judges a
malformed request itself, and a fuzz test requires that net/http reads whatever it accepts in the same way. Its calls do not notice that a client has gone.

## Fewer bytes: not built

With the copy gone, writing replies is 7.6% of `standard`, all in the kernel. About 2.2 of that is copying and allocating pages, and the rest is TCP and waking the reader. These were only reasoned:

| Option | Why not |
| --- | --- |
| Compress each reply's values | 2.4 µs a value, against about 1 saved |
| Cache values as a compressed base and a delta, and send those | Perhaps 5% on loopback, less a decompression in every write. It is the one to try where the callers' links fill |
| A cache in the client, with known versions | A job reads a key once in ten seconds. The hot keys are an eighth of the bytes |
| A save as a delta | The drill's saves are patches already |

## Wrong guesses

- That a node with thousands of reads a second sends its probes in beats. Only applied bytes counted, so in `desk` nearly every read had a probe of its own.
- That beats were then right for any node with many reads. With cores to spare they only made each read wait, and halved a closed loop's rate. Another mix showed it.
- That plain `Get` and `Put` on skewed keys would double with witnesses. On three cores, side by side, 48 editors made 3,566, 3,289 and 3,040 edits a second, and PostgreSQL 2,858, 3,131 and 3,017.
  Our cores were about 83% used, at 720 to 830 µs an edit, against 320 with `Update`. We think that each write then has an entry and a sync to itself, as the node is just too idle for beats. That was not profiled.

## Large HTTP replies

An export's page was copied up to four times to be quoted, outside any reservation, and the test of a flood once saw 1,300 MiB. One buffer of the right size was no cure: a scan then reached 1,127.
Replies of over 64 KiB are now encoded as the client takes them, with no `Content-Length`. In six runs the most was 707 MiB, and for the export 619.
