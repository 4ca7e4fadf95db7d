# Single calls under load

## The problem

`desk` missed its 25 ms gate at 2,500 visits a second, through stock stubs and through HTTP. A visit is ten reads and a save. A profile showed about 200 µs a call,
a quarter of it in passing calls on to leaders, so we set out to cut that.

**The first limit was not the CPU.** The hottest key gets 3.3% of the saves, so it sets their p99. Each save is built on a read of 100 ms before, and loses. Its caller then reads
and saves until it wins, and one wins for each read and commit on end. At 4,000 visits that key needs 130 a second, so a read and a commit together must take well under 7 ms.
Past that its queue grows without end, and the losers' retries add a third to all the writes. Beats and shared calls, which save CPU, lengthen just that cycle.

## How it was measured

Three nodes had six cores. The drill's own callers need about nine more at 4,000 visits, so variants were screened with a throwaway caller that speaks HTTP/1.1 and HTTP/2 itself: 1,000 connections,
40,000 of the drill's records, the drill's arrivals and key ranks, no undo, export or audits, no answers checked, and phases of 3 s. **Those are single runs.** They were made on an idle AMD EPYC machine,
unless they say "busy host", where the same build varies by 10%.

## The roofline

A call needs one read and one write of its socket, and a share of a wake-up. Go adds a read that finds nothing. On these machines that is 10 to 11 µs in the kernel, and finding
and copying a cached value is 2 more. A save adds about 25 µs of judging and applying, on three replicas. So a visit needs about 160 µs, beside the beats' fixed core or so.


## Each step

Stock gRPC at 4,000 visits a second. Each row includes those above it.

| Step | Servers' cores | Retries a second | Saves' median; p99, ms |
| --- | --- | --- | --- |
| Before | 5.48 | 1,424 | 7.1; 75 |
| Raw system calls on sockets, cheaper headers, a lazy context | 5.41 | 1,209 | 6.2; 51 |
| A loser's next read shares no call and waits for no beat. A read of a contested key waits for the save in flight | 5.45 | 812 | 7.0; 52 |
| A contested key's saves wait for no beat | 5.43 | 643 | 7.0; 30 |
| A busy node passes reads on only on the beat, and stays busy once that has freed its cores | 4.86 | 575 | 5.3; 20 |
| Its own groups' reads share a call too | 4.78 | 573 | 4.9; 16 |

- **The first row is within the noise,** as a node with cores to spare spends them on smaller batches. At 6,500 visits, on a busy host, a call fell from 81 to 78 µs. In profiles, the runtime's
  monitor fell from 2.3% to under 0.5%, and headers and timers from 12% to 4%.
- **Waiting for the save in flight** lets two sets of racers take turns: one is answered just as the other's winner commits. So the cycle shrinks towards one commit as the queue grows.
- **A hold of two beats** came next. In the whole drill, whose export then took all spare time, it left the export 24,000 rows a second in place of 8,600, and halved the saves' median to 15 ms.
  Reads then take 4 ms, so a node does it only if one beat leaves its cores three quarters full.
- **grpc-go's pings** to size its windows now wait 5 s for their answer. They were 3.5% of a profile. That, and finding metrics once (1%), were not timed alone.


## Not built, or dropped

| Option | Why not |
| --- | --- |
| A follower answers from its own copy | It is linearizable with no lease: one exchange gives the leader's commit index, with the follower as its witness. But that is the same exchange that now carries the values, once a beat. Copying and encrypting them is about 8% of the CPU. In return each node would cache three times the values, wait for its applier, and need the marks of open conflicts, which only leaders have. Reasoned |
| A connection of our own for calls that are passed on | gRPC's part of them, less the system calls and TLS that would stay, is about 7% by the profile. It needs its own dialling, silence and draining, beside gRPC's for format 2. It is the next thing to try |
| Those calls on Raft's links | They would share the beat's packets. But values could then delay votes on a slow network, and a returning follower's backlog its callers' reads. Reasoned |
| No beats at all | 5.1 cores against 4.6, and a p99 of 123 ms against 125, on a busy host |
| One shared call in flight, not two | 5.20 cores against 5.43. The hold gains more, and only on busy nodes |
| A refusal that does not wait for its commit | A later attempt with the same idempotency key and a newer condition could then be applied |
| Letting losers retry one at a time | It bounds the retries only where the gate is lost already, and a loser who does not retry would hold up the rest. Reasoned |

## The Python client

It hashes a key itself, as the standard library has no XXH64, and sends a call on one record to the leader. It uses only URLs that it was given, since programs rely on that.
A client used to meet a silent node one time in three, and now every client does. So a leader gets 1 s, not the client's 10.

`scripts/time_python.py`, one thread, records of 2 KB, three alternated runs on a very busy host. Its rates varied up to eightfold, so these are the client's µs a record.

| Call | Before | Quicker encoding | And routes |
| --- | --- | --- | --- |
| Put, 500 at a time | 330; 255; 235 | 81; 56; 59 | 61; 56; 53 |
| Patch, 500 at a time | 33; 26; 26 | 12; 11; 11 | 14; 12; 12 |
| Read, 500 at a time | 61; 54; 41 | 57; 40; 41 | 47; 43; 39 |
| One patch | 543; 505; 381 | 450; 371; 409 | 468; 395; 347 |
| One get | 394; 353; 278 | 369; 282; 247 | 350; 296; 297 |

Encoding had made a JSON encoder for each string. Most of a single call is `http.client`.
