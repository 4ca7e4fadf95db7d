# Overload that fed itself

## The problem

Past about 3,500 visits a second on six cores, `desk` did not level off. Saves waited 2 s, audits up to 12 s, and an undo of half a second took 36 s or never ended. With hundreds of audits a second, pages that cost 4 ms waited for seconds.

We found four causes. The profile shows none of them: it is flat, at about 105 µs a call, with a third in the kernel and no step of ours over 1.2%.

| Cause | Cure |
| --- | --- |
| **A crowd at the hottest key.** Each loser reads and saves again, so N racers cost 2N calls for each save. By arithmetic, 260 of them are as much as all the other traffic, which slows each commit and so adds to the crowd | Only four losers are told for each save (`records/losers.go`) |
| **Nothing refused a single call.** They queued in the sockets, in one line with Raft's messages, so each of a commit's dozen steps waited as long | The node times that line, and refuses reads to hold it at 4 ms (`budget/shed.go`) |
| **A reserve was not kept on full cores.** A turn waited three times through that line for an idle core, and then ran for 1 ms at most | While calls fill the cores, a class that is owed time does not wait. A page's short turn hands the rest of its time to the next |
| **A large page became an export half way,** kept its place in its caller's line at an export's pace, and held 4 MB of the caller's share while it waited. The line also lost a place each time it could not move, and regained only ten a second | Two lines, a first page that stays a person's for 100 ms, no memory held in line, and a line that widens again |

## The hottest key

One save gets through for each commit and one trip to the caller and back. We traced that cycle on a quiet machine, at 3,000 visits, with one loser told at a time.

| Step | Median, ms | At 90% |
| --- | --- | --- |
| From judged to committed | 4.5 | 7.7 |
| To the next read's reply | 0.4 | 10.6 |
| To its caller's save | 0.9 | 6.4 |
| To its leader | 0.4 | 2.2 |

The key needs 100 saves a second at that rate, and 130 at 4,000. So it is 60 and 80% busy by the medians alone.

| Option | Result |
| --- | --- |
| Hold the losers' reads | Reasoned. They look like the key's other reads, which are nine times as many |
| Tell one loser for each save, in order | Built first, in the belief that order would cut the tail. **Wrong:** at 3,000 visits the saves' p99 was 50 and 54 ms, where earlier runs with no line had 24 on another machine. Whenever that one is slow or reads too early the key stands still, while the quickest of several racers does not |
| **Tell four for each save** | Kept. A small crowd meets no line, and a large one costs four tries a save. Losers who never try again, as when many claim one key, are told in rounds that double |
| Show a read the save in flight | It would take the commit out of the cycle, but is not linearizable. The Go client's `Update` has that, with a proof in its save |

## Refusing

A refusal costs about half of a read, as the socket and the headers are most of both. So the refused are asked back slowly enough to be one call in sixteen, after 3 s at most.

| Option | Result |
| --- | --- |
| A limit on calls in flight | Reasoned. One silent leader would fill it, and the other groups' calls would be refused |
| Aim at 2.5 ms, and count long waits in full | On a host that withheld a sixth of the cores, 4,000 visits offered fell to 2,400 to 3,200 carried, as no refusal cures a stutter |
| **Aim at 4 ms, and count each wait as at most twice that** | Kept |
| Refuse whole visits, by connection | Not built. It would help callers who give up after a refusal, whose earlier reads are wasted. The drill's callers wait, and share connections |

## The runs

```sh
recant drill --profile desk --interface grpc --rate 10000 --duration 12s --records 400000 --bad-changes 2000 --server-cores 0-5
recant drill --profile desk --interface grpc --rate 2500 --audits 400 --large-audits 5 --duration 12s --records 400000 --bad-changes 8000 --server-cores 0-5
```

These are single runs of **the first forms**, with one loser at a time and an aim of 2.5 ms. Two drills ran side by side on 32 quiet cores, most with a lower bound on exports that changed nothing. No answer was wrong.

| Visits offered | Carried | The undo, s, of 8,000 changes | Refused calls |
| --- | --- | --- | --- |
| 3,000, gRPC | 3,004; 3,018 | 0.47; 0.65 | 0 |
| 5,000, gRPC; HTTP | 4,791; 4,640 | **3.4; 5.7** | 0; 6,422 |
| 6,000, gRPC | 4,482 | 0.69 | 143,410 |
| 10,000, gRPC; HTTP | **3,992; 3,151** | 0.35; 0.22, of 2,000 | 362,703; 397,315 |

At 5,000 the cores were full but nothing was refused, so the reserves were not kept. They now are from a wait of 3 ms.

| Visits, audits and large pages a second | Servers' cores in use | First pages: median; p99, ms | Large pages' p99 |
| --- | --- | --- | --- |
| 2,500, 400, 5, twice | 79% | 18; 81 and 22; **117** | 135; 149 |
| 3,000, 400, 0 | 83% | 24; **172** | |
| 2,000, 400, 40 | 85% | 26; **195** | 291 |

**The final form was run only on a machine whose load was five times its cores,** once each, with 200,000 records. The drill itself was 6 to 32 ms late, so these show little.

| 3,000 visits offered, gRPC | Carried | Saves' p99, s | First pages' p99, ms | The undo, s |
| --- | --- | --- | --- | --- |
| Before | 2,942 | 2.2 | 990 | 4.2 |
| After, with 16,555 calls refused | 2,888 | **5.6** | 388 | 1.7 |

There, 400 audits and 5 large pages a second beside 2,500 visits had a median of 720 ms and a p99 of **3 s**. The cores could not carry that much, and two lines do not help once cheap pages alone are too many.

## People behind batches' memory

On nine machines that were short of memory, people's reads waited 10 s and were refused. Queued batches held the spare memory, so a person's request of several keys had only 64 KiB, outgrew it, and queued behind a batch that needed most of the pool.
Its second round now takes 64 KiB a key from the caller's share, with no queue (`TestAPersonsReadOfMiddlingRecordsDoesNotQueueBehindBatches`). That cause was read from the stacks and the code, and the run was not repeated. A replica's own pool can still make such a read wait.

## What is left

- **4,000 visits with every gate was not reached.** The hottest key's commit must take about half as long on busy cores. Its steps each wait behind a burst of replies, and [letting Raft's messages pass those](hot-keys.md) was tried next.
- At twice the most that it carried, the first form kept 83% through gRPC and 68% through HTTP, against a target of 90%. The aim of 4 ms is meant to raise that, and needs a quiet run.
- A visit that is refused several times waits for tens of seconds, as nothing remembers that it was.
- An audit that names no key still asks every group, so among 72 machines its first page waits for the slowest. A hedge comes only after four times the usual wait. Nothing was done about that.
- A caller with over 32 slow searches for each core still holds up its own cheap pages.
