# Runs of overload, single calls, named fields, audits and transactions

These had stale figures or none, so they were run on late builds of 0.3.0, on [the manual's machine](../docs/performance.md#method). Three nodes shared six cores, and one run ended before the next began.
Each drill also had `--server-cores 0-5 --json`, and each build ran its own. Every run that finished had every answer checked, and none was wrong. A cell gives its runs in order, and misses are in bold.

## The main job again

`recant drill --profile standard --rate 110000` at `ff2096e8`, to see what the fixes since `a60759eb` had cost. No older build took turns with it. No cost shows.

| | Gate | Three runs |
| --- | --- | --- |
| All gates held | | **no**; yes; yes |
| Changes a second | | 108,362; 108,846; 109,699 |
| Changes dropped | 0 | 0; 0; 0 |
| Backlog at the end, thousands | 55 | **124**; 2; 3 |
| Staff saves, p99 in the worst 10 s, ms | 25 | 14.9; 14.7; 14.4 |
| Undos in the run | | 5; 5; 3 |
| Slowest undo, s | | 6.4; 6.5; 6.0 |
| Export, rows a second | | 14,226; 14,193; 14,343 |
| Servers' µs a change | | 47.3; 47.2; 46.1 |
| The drill's | | 23.8; 24.2; 24.7 |
| Withheld from all cores, s | | 0.1; 0.1; 0.1 |

## Twice the peak

The two builds took turns. Each was offered twice the peak that it had just made.

```sh
short="--profile standard --records 500000 --bad-changes 100000 --duration 20s"
recant drill $short --peak
recant drill $short --rate TWICE_THAT
```

| | Target | `64670b84` | 0.2.0 (`8c464cd`) |
| --- | --- | --- | --- |
| The peak, changes a second | | 121,319; 124,835; 145,101 | 86,636; 116,988; 103,521 |
| Carried at twice that | | 99,477; 110,075; 97,439 | 66,685; 98,324; 86,014 |
| Of the peak, % | 90 | **82; 88; 67** | **77; 84; 83** |
| Staff saves, p99 in the worst 10 s, ms | 25 | **30.4**; 21.3; 24.9 | **40.2**; 24.0; 24.0 |
| Staff reads, the same | 25 | 13.6; 10.5; 13.3 | 17.8; 13.5; 11.6 |
| Servers' µs a change, at the peak | | 45.5; 44.3; 38.3 | 58.7; 46.5; 53.0 |
| The same, at twice | | 56.1; 50.8; 57.7 | 77.1; 56.2; 64.7 |
| The drill's µs a change, at the peak | | 24.6; 28.4; 22.4 | 26.8; 21.8; 23.4 |
| The same, at twice | | 41.6; 40.9; 46.8 | 46.2; 36.5; 41.4 |
| Withheld from all cores at the peak, s | | 2.3; 0.0; 0.0 | 6.8; 0.0; 0.1 |
| The same, at twice | | 9.5; 0.1; 0.1 | 6.3; 0.1; 0.1 |

The nodes refused no request, as with 16 job sessions the excess queues in the drill. So the cost of refusing is not the loss. The offer doubles the staff, who are all served, and
[a visit costs four of a job's changes](last-microseconds.md#the-distance-to-the-roofline). By that arithmetic 85% is the most, and 90% needs a visit that costs three. No small change gives that.

## Single calls

```sh
recant drill --profile desk --interface grpc --rate 4000 --duration 30s    # or http
```

At 4,000 visits a second the builds took turns. The runs at 3,000 were on another machine, with no older build. PostgreSQL was not run, as its driver has no such mix.

| Build | Interface, visits offered | All gates held | Visits a second | Saves' p99 in the worst 10 s, ms | The undo, s | Servers' µs a visit | The drill's | Withheld from all cores, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `a7e8b340` | gRPC, 3,000 | yes; yes; yes | 3,000; 3,004; 3,015 | 23.7; 24.7; 23.3 | 0.5; 0.5; 0.4 | 1,487; 1,455; 1,452 | 1,870; 1,845; 1,824 | 1.1; 0.5; 0.3 |
| | HTTP, 3,000 | yes; yes; yes | 3,015; 2,992; 2,989 | 20.4; 21.7; 24.4 | 0.4; 0.4; 0.5 | 1,464; 1,446; 1,475 | 2,072; 1,997; 2,070 | 0.5; 0.4; 0.6 |
| `64670b84` | gRPC, 4,000 | **\*; no; no** | \*; 3,950; 3,975 | \*; **2,129; 1,711** | \*; 8.0; 1.7 | \*; 1,339; 1,289 | \*; 1,914; 1,820 | \*; 0.9; 0.6 |
| | HTTP, 4,000 | **no; no; no** | 3,963; 3,996; 3,954 | **1,430; 567; 2,026** | 0.4; 0.9; 1.8 | 1,271; 1,217; 1,306 | 2,109; 1,904; 2,108 | 13.8; 0.2; 0.6 |
| `8c464cd` | gRPC, 4,000 | **\*; no; no** | \*; 3,403; 3,888 | \*; **9,379; 2,352** | \*; **69.4**; 13.8 | \*; 1,681; 1,516 | \*; 2,613; 2,179 | \*; 13.5; 0.8 |
| | HTTP, 4,000 | **\*; \*; no** | \*; \*; 3,957 | \*; \*; **2,151** | \*; \*; 8.7 | \*; \*; 1,469 | \*; \*; 2,275 | \*; \*; 1.0 |

\* **The drill ended with no verdict** after 195 to 198 s, and its error was not kept. That time fits its limit of about 150 s on the undo. Three of these four came in a round whose cores waited
1,204 s for the host in 0.2.0's turn, and 374 s in the other. In the fourth's turn they waited 16 s.

One more run, of `a7e8b340` through gRPC at 4,000, was sampled with `perf` for 15 s before its undo. For 11 s the saves' p99 was mostly 23 to 60 ms. It then rose to 2 s, before the undo began, and stayed there.
**That undo took 23.7 s, against 0.5 s at 3,000.** So past this mix's capacity an undo can slow fiftyfold, and perhaps not end. Why was not traced.

| Part, with what it calls | Of six cores, % |
| --- | --- |
| Idle | 18 |
| All system calls, which overlap the rows below | 25 |
| Writing replies to callers | 13 |
| Reading callers' frames and headers | 11 |
| Routing a read, on the node that was called | 7 |
| Answering calls that were passed on | 7 |
| The replicas' loops | 7 |
| Proposing saves, of which half looks for an earlier outcome in the store | 5 |
| Allocating, which overlaps too | 6 |

We had [guessed](single-calls.md#the-whole-drill) that a million records would show a cost that 40,000 hid. They do not: finding a value is under 2%. The profile is flat and a core is idle, which fits the hottest key's
cycle being the limit. The plainest thing to cut, the look for an earlier outcome, is 2.4%, and the gap is a third. Nothing was changed.

## Jobs that read two fields

`recant drill --profile standard --two-fields --rate 130000`, at `a7e8b340`. Release 0.2.0 cannot read named fields.

| | Gate | Three runs |
| --- | --- | --- |
| All gates held | | yes; **no; no** |
| Changes a second | | 129,566; 126,324; 122,155 |
| Changes dropped, thousands | 0 | 0; **36; 340** |
| Backlog at the end, thousands | 65 | 22; **194; 195** |
| Staff saves, p99 in the worst 10 s, ms | 25 | 16.3; 16.7; 20.8 |
| Slowest of three undos, s | | 5.5; 6.0; 6.5 |
| Export, rows a second | | 17,115; 16,260; 15,690 |
| Servers' µs a change | | 42.1; 43.7; 44.6 |
| The drill's | | 18.9; 20.6; 20.5 |
| Withheld from all cores, s | | 0.2; 0.4; 0.2 |

## Audits' first pages

`recant-bench audits -server-cores 0-5 -rate 55000` asks for 300 pages a second, over keys with 2,000 versions. At `a7e8b340` the median was 9.4, 9.7 and 9.6 ms, and the p99 46.7, 49.0 and 49.6, against 100.
At `ff2096e8` the p99 was 47.6, 51.4 and 49.2. Pages of 1,000 rows of one key had 62 to 71 ms, and the other kinds 12 to 29. The host withheld 0.1 s in each. The callers' CPU was not recorded apart.

On a third machine `ff2096e8` took turns with 0.2.0, into whose source the benchmark's files were copied. Its p99 was 57.1, 67.5 and 58.0 ms, and 91, **102** and 77 for the pages of 1,000 rows alone.
Release 0.2.0 refused pages as `overloaded` in all three runs, which ends the benchmark. The host withheld 0.1 s at most.

## A person's transaction across groups

`recant-bench transactions -across -rounds 1 -duration 5s -server-cores 0-5`, three times, with the nodes of `64670b84`. Eight people save one transaction after another, beside a load at half the rate that it has just made flat out.
The host withheld 0.1 s in each. The callers' CPU was not recorded, and 0.2.0 has no transactions.

| The load | Its top rate, changes a second | Plain writes' | A person's median, ms | p99, against 40 ms |
| --- | --- | --- | --- | --- |
| 32 callers, 125 transactions a call | 150,560; 135,635; 127,705 | 610,771; 566,578; 511,495 | 20.7; 24.9; 20.3 | **41.5; 54.2; 42.0** |
| 1,000 callers, one a call | 86,271; 75,634; 78,130 | 331,651; 315,775; 325,220 | 16.2; 16.6; 18.2 | 32.4; 34.6; 36.4 |

[A busy machine](transactions-across-groups.md#figures) had given 88 to 140 ms.
