# The cost of a change, in thirteen mixes

## Problem

Apart from replication, undos and audits, a change of `standard` took about 27 µs of a node's time in a profile that totalled 45, and the aim was half of that.
Other shapes of work had never been timed through the interfaces as a job would use them.

**The aim was missed for `standard`, which gained about 5% of its total.** The worst of the other mixes were halved.

## The roofline

By arithmetic, for one change on three replicas, with memory at 10 GB/s for a core. The other column is a profile at 106,000 changes a second on a busy machine, before the steps below. Its applying includes the reverts.

| Part | What must be done | Roofline, µs | Measured |
| --- | --- | --- | --- |
| Reads and replies | 1.9 values of 3.4 KB cross memory once, into pages that the kernel clears, and through TCP | 1.6 | 8.3 |
| Requests | 350 bytes are received and parsed | 0.3 | 1.5 |
| Judging | Three cache misses, and about 850 bytes of JSON | 0.9 | 6.0 |
| Applying | 420 bytes are hashed three times, compressed once and decompressed twice | 1.8 | 7.5 |
| Checkpoints and the index of reads | About 40 bytes are sorted and written, three times | 0.4 | 3.7 |
| | | **5** | **27** |

So the distance was 5.4 times, and is now about 5. The profile is flat: after compression (2.3 µs), hashing (1.2) and the kernel's copy, no function of these parts has over 0.6.
What is left is mispredicted branches over small fields, and the calls of people, who make a twentieth of the changes.

## Steps for `standard`

Each is from a pair of profiles, scaled to equal time in parts that it does not touch. The totals were about 50 µs, and pairs agree to about 0.4.

| Step | Gain by itself, µs |
| --- | --- |
| **The leader packs whole blocks** (`store/packing.go`), with one lock for each column and entry | 2.0: applying −1.3, the leader +0.8, links and log −1.1, checkpoints about −0.5, as those follow the log's bytes. The log has 253 bytes a change, from 379 |
| The index of reads sorts by radix | About 0.3, between profiles at different rates |
| No sampling of the heap; sealing keys derived once; repeated keys noted in the sort | They took 0.19, under 0.1 and 0.19. Not measured apart |
| **Values go from the cache to the socket** (`store/loans.go`) | None seen: the kernel's copy meets the misses that ours did. But see the large records below |
| Removing `grpcapi/pieces.go` | A loss of 0.6, so it stays. Loans need it too |

**Packing** had been weighed before and put aside, as it would have made blocks part of the replicated state. They are not: the leader only foresees where replicas will cut, and a
replica uses a packed block if it comes to the same raw bytes. The files are the same either way, which a test checks. A group's share of a batch must fill a block or two, so this gains nothing on 24 nodes
with batches of 500. It lengthens the hold of the write lock by a fifth, and a restart replays half as many changes again for a log of the same length.

**Loans** first stopped the ring, as the judge's brief ones always had. One client that did not read could then have ended all caching. So the ring steps over a lent entry, and an edit of one makes a copy.

## The other mixes

`recant-bench mixes` has 16 jobs read a batch and change it, and checks every value. Nodes' µs a change on six quiet cores, with 60,000 records, in three runs of 1 s that took turns.
"After" is all of `51c466cb`, so it has other work too, and "before" is `99d02bc`. The host's withheld time was not recorded.

| Mix | Before | After | Cause |
| --- | --- | --- | --- |
| Unconditional patches, Go | 14.6; 15.4; 14.0 | 7.2; 6.8; 7.2 | Each left a retry row. **Dated keys** need none |
| The caller's own idempotency keys, Go | 35.4; 21.6; 20.7 | 17.0; 15.2; 16.2 | Random rows in a tree took 6 µs. They are now **kept by hash** |
| Puts of 100 KB, Go | 824; 765; 743 | 352; 314; 320 | An object of over 128 names left the **quick checker** |
| The same, HTTP | 2,030; 1,821; 1,933 | 1,150; 857; 981 | That, and **a batch's decoding**, which had the same map of names |
| Ten reads for each change, HTTP | 195; 179; 159 | 141; 86; 101 | **The encoder** scanned each value again, and **followers cached nothing** for snapshots |
| The usual job, HTTP | 26.5; 24.4; 22.6 | 23.5; 23.9; 18.1 | The encoder and the decoder |
| The usual job, Go | 10.9; 10.2; 9.1 | 11.7; 9.6; 9.1 | No change. Its edits are too small for packing to matter |

Loans by themselves, in the same way with 200,000 records: patches of 100 KB records went from 181, 188 and 194 to 137, 143 and 144, and ten reads for each change from 49.3, 51.9 and 50.4 to 48.5, 50.0 and 47.3.

**Dated keys.** History already tells a conditional write's outcome: it is the version after `if_version`. The same holds for any write and any date that is at or above the version replaced, and below the one made. The client
puts its causal token in the key, so every attempt has the same date, and old nodes see an ordinary key. A first design also skipped the look for a row when the record was older than the date. That
applies a write twice if its date was in the future, so a node always looks, and the date decides only whether a row is written.

## Tried or weighed, and not kept

| Idea | Result |
| --- | --- |
| Small snapshots from the leaders, not the nearest replica ([patch](snapshots-from-leaders.patch), for `5ccd7b7`) | With cached values, batches of 10 fell from 339 to 263 µs a change through HTTP, in one pair on a busy machine. But a snapshot would lose its second replica when the first is slow or healing |
| The Go client decodes a reply without joining its frames ([patch](replies-from-frames.patch), for `5ccd7b7`) | 0.45 of the drill's 17.6 µs, for 100 lines. The copy that is left meets the misses |
| Values that point into their reply, in the client | Perhaps a tenth of the drill's time, by the profile. But one kept record would keep half a megabyte |
| Aligned scratch memory; fetching ahead only as far as the second cache | Nothing, in `BenchmarkWork` |
| Folding fewer deltas | About 2 µs by arithmetic, of which exports and cold reads would take back most |
| Checkpoints that leave out the heads | About 1.5 µs by arithmetic, and only where keys are rewritten within seconds |

## Wrong guesses

- That compressing once would save two thirds of the compression. In `BenchmarkWork` applying fell by 1.15 µs and judging rose by 1.1: the blocks at a fragment's ends remain, and each replica must
  decompress to hash. The gain came from the shorter log.
- That removing one of two copies halves their cost. Both times, the first copy's misses moved to the second.

## What is left

- Batches of 10 cost 62 µs a change through the Go client and 179 through HTTP, nearly all of it for calls, barriers and syncs.
- A caller's own key is looked up in Pebble under the write lock: 3 of 22 µs after 30 s, and more as the rows grow.
- A job that reads through `/v1/read` and then edits finds each value out of date on a follower, which builds it from history.
- An HTTP batch's values are checked twice, which is an eighth of a large put.
