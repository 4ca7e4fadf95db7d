# What we assume of libraries

Each row was read in the library's source, at the version in `go.mod`. [bugs.md](bugs.md) names the test for each fix.

## gRPC

| Assumption | Found |
| --- | --- |
| A transparent retry never repeats a write | True. It happens only if the stream never left, was refused, or lay above a GOAWAY's last ID. `WithDisableRetry` does not turn it off |
| That retry waits | False. On a closing connection it loops until another goroutine updates the picker, so it needs preemption |
| The codec's buffers are gRPC's once returned | True. A send and its replay each hold a reference, and decoding copies |
| The library could replace our pool | No. It has pools by powers of two, but the one that does not clear its buffers is internal |
| `Stop` ends a `GracefulStop` at once | Only after connections that have yet to greet time out, by default in 120 s. Now 2 s for peers. Callers have [a server of ours](transports.md) |
| A server notices a silent caller | By default after two hours. Peers now ping after 30 s |
| Our ping shows whether a peer is alive | Not while a large reply is queued ahead of it |

For the last, a test link of 1 MB/s with two seconds of queue delivered 62 of 1,000 chunks before we dropped the connection. Doubling the timeout after each
failure, as the Go client does, would cost a broken copy each time; gRPC's keepalive cannot go below 10 s. Both were only reasoned about. A late ping is now excused
if 64 KiB arrived meanwhile, so a node that is merely crawling is still given up. A large request on a slow link is not covered.

Left as it is: a stopping node refuses new pings, so a call that has run for 300 ms there is cut off and repeated elsewhere.

## minio-go

| Assumption | Found |
| --- | --- |
| No upload is left in parts, and a retry sends the same bytes | True with `DisableMultipart`. The body is rewound, and the MD5 covers it |
| A listing is whole or fails | True, except that a cancelled one just ends, which we check |
| The endpoint is the host that is called | False for AWS, where the region picks the host. The region now comes from the endpoint |
| Failed transfers are repeated, and time out | Only until the reply's headers. We now repeat a download, and give each connection a deadline |

Conditional writes are not needed: a piece is named by its hash, and a manifest by its cut. Two clusters' very first backups into one place at the same moment would both be accepted.

## Raft and Pebble

A second reading of our own code for snapshots that carry no data, applying ahead, log trimming, ingestion and the paced file system found nothing new. It only sampled their source.
It missed that Pebble's `Open` and `Close` wait for a running compaction, and that `Open` starts one if it is due; [a restore showed it](more-groups.md#what-measuring-found).
