# Cold data, profiled on nine machines

**The question.** Local profiles had [misled](where-time-goes.md), as loopback hides what packets cost. Where does a cold change's time go on separate machines, and which changes cut it? The targets are in [work by node](work-by-node.md).

Nine virtual machines of four cores had 1,200 MiB each with their page cache, `--cache 192MiB` and 72 groups. Two clients of eight cores ran:

```sh
scripts/machines/drill.sh … --records 6000000 --age 2 --bad-changes 20000 --job-sessions 48 --rate 120000 --duration 120s
```

## The runs

**120,000 a second with nothing dropped was not reached.** Each row is one run, and a letter is one set of machines. Their speed differed more than the builds did, and changed within minutes, so compare only within a letter, and loosely.
Costs are for a change, from the meters, without the first 8 s. Answers were not checked, unless a row says so.

| Machines | Build | Offered; for, s | Carried | Nodes' µs | KB sent; written | Reads | The ageing, s | Cores withheld from the worst server; client |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| A | `f32a6e71`, before this page | 110,000; 60 | 68,000 | 254 | 6.1; 4.0 | 2.2 | 111 | 1.2; not noted |
| B | With one scan and the packed cache | 120,000; 65 | 110,200 | 170 | 5.0; 3.9 | 1.9 | 65 | 0.7; 0.7 |
| B | The same, with [beats that took turns](beats-under-strain.md) | 120,000; 128 | 112,400 | 164 | 5.1; 4.1 | 1.7 | About 62 | 0.6; about 1 |
| C | With compressed fragments, and longer beats under strain alone | 120,000; 120 | 92,000 | 194 | 5.2; 3.8 | 1.9 | 62 | About 0.6; 2.5 |
| C | 0.4.0 | 120,000; 60 | 37,700 | 398 | 11.7; 6.6 | 2.9 | 85 | Not noted. The servers lost 4.8 in all, against 2.5 in the row above |
| C | The fourth row's, with two switches | 130,000; 128 | 45,200 | 361 | Lost | | 115 | Up to 2.7; 4.3 |
| D | About `4d71808b`: all of this page, and shares of leaders that follow speed | 120,000; 120 | 47,700 | 352 | 6.5; 3.9 | 3.3 | 121 | 2.0, and 7.6 in all; 2.6 |

The staff's and the auditors' work does not fall with the rate, so a slow run costs more for a change, in bytes too.
On D, groups changed leader all through the run, and we take the 3.3 reads to be those of leaders with no kits. So **the last build has no run on good machines,** and 3.5 KB written is not shown.

## What each change gains by itself

The local figures are from three nodes of two cores with 72 groups, `--store-memory 1` and 400,000 records, on a very busy machine. Only their counts and the profiles' parts can be trusted: totals ran from 165 to 183 µs in every variant.

| Change | Gain | How we know |
| --- | --- | --- |
| [Longer beats](beats-under-strain.md) | About 12% of the machines' CPU, while they last | Switched within one run on B |
| [Compressed fragments](compressed-fragments.md) | 0.35 KB sent and 0.6 written, for 3 µs more. Writes alone wrote 2.1 to 2.3 KB, against 2.9 to 3.5 | Local counts |
| [Values cached packed](packed-reads.md#values-that-stay-packed) | 0.15 to 0.5 KB sent. Reading and judging took 21.0 to 23.5 µs, against 23.7 and 23.9 | Local counts and profiles |
| Kits are built from one scan of the changes | Following took 6.9 to 7.8 µs, against 8.1 and 8.9 | Local profiles |
| Waves allocate less, and fetch their cache's slots ahead | Not shown: 4.5 to 7.1 µs, against 5.8 and 6.5 | Local profiles |
| Kits hold copies of up to 1.25 KiB, and a part is rewritten at 25% wanted | By arithmetic, 0.45 KB written for 0.1 more reads. **Not measured alone** | Only D has it |

## The ageing was not slower

It had taken 87 to 112 s against 0.4.0's 76. On C it took 62 s against 85, at 85 µs a change against 103, and the same code took 115 s ten minutes later. So most of that gap was the machines.
Two real costs showed. A large copy's second read makes 1.32 reads for a change against 1.15. And the scrub took 6 to 19 µs a change on A and B, until it was spread over its day.

## What failed

- **Guessing a kit's block from its version,** in place of halving, took 1.6 µs on B, where halving had taken 1.9 on slower machines. It was taken out.
- **Never caching what a job writes** would spare 2 µs. But a store with a long history and few records would then read the disk for ever. Not built.
- **Sharing the caches of values and of kits** has the same fault: passing kits would flush values that all fit.

## The other targets

One machine of 32 cores ran these once, on the last row's build.

| Measure | Must | Result |
| --- | --- | --- |
| `large` on six cores, 3.7 million records aged four times, 36,000 offered | 36,000 | **28,800 and 24,800** in two stretches of 15 s, with saves' p99 at 17 and 20 ms. It was stopped after 85 s, unchecked. Whether the disk or the cores bound it was not recorded |
| 72 groups against 6, in memory, 60,000 offered, checked | 1.15 | 125 µs against 72, 91 against 71, and 81 against 75. That ageing shared the disk, and only the last pair carried all. Elsewhere one pair gave 80 against 62, with fragments compressed |
| `recant-bench mixes -cold -groups 72`, three times, beside that ageing | | µs a change: 150 bytes, 52 to 61; 20 KB, 174 to 191; long keys, 80 to 124; **batches of 6, 595 to 605**; ten reads a write, 233 to 258. 0.4.0's nodes did not start under that tool, so nothing is compared |
| `standard` at 130,000 | Every gate | Not tried. Nothing here changes its 46 µs, which at that rate is all six cores |

## The distance to the roofline

On B, a change took 154 µs in the profiles, against a roofline of 65.

| Asking the disk | Finding and building values | Links, Raft and the log | Schedulers, and threads that sync | Judging | Applying | Kits and sweeps | Audits and the export | Calls | The scrub, since moved | The rest |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 18 | 19 | 21 | 15 | 13 | 10 | 9 | 9 | 17 | 16 | 7 |

**4 KB sent is out of reach with this codec.** A change reads about 1.95 values of 1.65 KB as stored, which with 0.4 to followers and 0.3 of export is 3.9 before any header.

## Next

1. Every server idles a core while work is dropped. A chunk takes 400 ms or more, of which the client may hold it for 50 at each of three steps.
2. A node that inherits groups has no kits for them, and then reads three times for a value.
3. A longer beat still takes 2.3 syncs. To gather them would save about 2%.
4. A hot key goes whole once it has been saved: 0.4 KB for a change.
5. Sweeps list every head, for 2 µs a change.
