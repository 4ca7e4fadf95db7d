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

**We are far from that.** With full cores a call costs 70 to 80 µs, so a visit about 800, of which a fifth is in the kernel. What is left is flat: passing calls on is a quarter, saves and
their replication a quarter, and no step of the callers' side but its system calls is over 3%. We think that most of it is waiting for memory, as each call allocates, and each
connection's state is cold. That was not measured.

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
  Reads then take 4 ms, so a node does it only if one beat leaves its cores mostly in use.
- **grpc-go's pings** to size its windows now wait 5 s for their answer. They were 3.5% of a profile. That, and finding metrics once (1%), were not timed alone.
- **Calls to different nodes leave at different times,** as a commit waited behind each burst of replies. In two pairs on a busy host, the saves' median fell from 7.0 to 5.0 ms and from 5.7 to 4.2.
- **A node is busy from 65% of its cores,** not 75%, which a kernel that packs threads never let it reach. At 60% that saved 0.2 to 0.4 cores on a busy host, but exports alone may fill that much.

## What it does to other work

One pair each on a busy host, before the last two steps. A hold is taken back if it at once makes the reads fewer, which is what keeps the first rows level.

| Work | Before | After |
| --- | --- | --- |
| 32; 200 HTTP callers who only read, with no pause: reads a second | 45,500; 84,800 | 47,600; 85,300 |
| 64 on one Go client | 141,000 | 146,000 |
| 48 editors with plain reads and conditional saves, on skewed keys: edits a second through gRPC; the Go client | 4,419; 3,668 | 6,704; 5,614 |
| 6,000 visits a second through one Go client, with no hot key, as in `standard`: servers' µs a call | 31.7 | 30.4 |

The last row is within the noise. Those calls already share requests, and over half of that figure is beats, syncs and wake-ups. In a profile of `standard`, a read is about 8 µs and a save 45, without those.

**Going straight to the leader** now gains little CPU, as three times the connections cost nearly what the shared hop does. At 4,000 visits through gRPC it took 3.58 cores against 3.79.
It gains time: the median read took 1.9 ms against 3.3, and the saves' p99 was 13 ms against 21. Through HTTP it took 3.60 cores, with a p99 of 21 ms.

## The whole drill

Runs of 12 s on 400,000 or 500,000 records, with every answer checked.

| Build, machine | Interface, visits a second | Saves' median; p99, ms | Gates |
| --- | --- | --- | --- |
| Before, idle | gRPC, 2,500 | 8.4; 62 | Missed |
| | HTTP, 4,000 | 31; 2,067 | Missed |
| The table's steps, idle. The cores were full, and exports did not yet [yield](yielding.md) | gRPC, 4,000 | 32; 2,046 | Missed |
| | HTTP, 4,000 | 19; 2,026 | Missed |
| All, busy host. The drill had four cores, and was itself 7 to 8 ms late | gRPC, 2,500 | 13; 225 | Missed |
| | HTTP, 3,000 | 4.2; 24 | Held |

## Not built, or dropped

| Option | Why not |
| --- | --- |
| A follower answers from its own copy | It is linearizable with no lease: one exchange gives the leader's commit index, with the follower as its witness. But that is the same exchange that now carries the values, once a beat. Copying and encrypting them is about 8% of the CPU. In return each node would cache three times the values, wait for its applier, and need the marks of open conflicts, which only leaders have. Reasoned |
| A connection of our own for calls that are passed on | gRPC's part of them, less the system calls and TLS that would stay, is about 7% by the profile. It needs its own dialling, silence and draining, beside gRPC's for format 2. It is the next thing to try |
| Those calls on Raft's links | They would share the beat's packets. But values could then delay votes on a slow network, and a returning follower's backlog its callers' reads. Reasoned |
| No beats at all | 5.1 cores against 4.6, and a p99 of 123 ms against 125, on a busy host |
| Holds of up to four beats | No fewer cores, on a busy host |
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

Encoding had made a JSON encoder for each string. Most of a single call is `http.client`. For one caller on loopback, routes showed no gain beyond the noise.

**4,000 visits a second were not reached.** The last build and the one from before all this were alternated three times at that rate, on a million records for 15 s. Each run had two drills side by
side, one for each interface, and was given 70 s in all.

| Build | Host withheld, s | Result |
| --- | --- | --- |
| Before | 7; 410; 170 | Five drills of six did not end in time. The other carried 3,098 a second, with a median of 2.7 s |
| After | 215 | 3,904 through gRPC and 3,894 through HTTP, with medians of 35 and 33 ms and a p99 of 2.1 s. Drills at 2,500 and 3,200 just afterwards were worse |
| | 793 | None ended in time, nor at 5,000 |
| | 0.5 | 3,861 and 3,829, with medians of 78 and 126 ms, a p99 of 2.2 s, and 1,365 µs a visit |

That is worse than the earlier runs on 400,000 records, and we did not find out why. The screening had only 40,000, all cached, so it could not show what a million cost. Profile that first.
