# Runs of the main job, up to release 0.2.0

[The manual](../docs/performance.md) has the latest figures.

The main job is the [drill](../docs/drill.md)'s `standard` profile: edits at a set rate on a million records, while 300,000 bad
changes are undone again and again, and auditors query. Three nodes share six cores and one disk.

The figures on this page are those of release 0.1.0, with its own drill, unless they name a later build. [One comparison](#against-release-010) is of a build that writes format 2.
The journal has builds in between [on `long`](groups-trace.md#the-targets).

**Offered 70,000 changes a second there, 11,700 a core, Recant held every gate in three runs of three, with a staff p99 of 15 ms.** That is 2.8 times
PostgreSQL's best rate within 25 ms. The goal of 75,000 is its limit: there, on other hosts, every gate held in only two runs of six. [On a contended host](#on-a-contended-host), no run held them all. No run gave a wrong answer.

## Against the targets

| Measure | Must reach; goal | Result | |
| --- | --- | --- | --- |
| [The main job](#the-main-job) with every gate, against PostgreSQL's best undisturbed rate | 2×; 12,500 a core | 2.8× and 11,700 a core in three runs of three; 3× and 12,500 in two runs of six | Must reach met; the goal **not reliably** |
| [Peak](#peak-with-no-limit-on-waits), against PostgreSQL's | 2×; 4× | 2.6× by medians; 2.3× for our worst against its best | Must reach met |
| [Twice the peak](#overload) offered | 80% of the peak | 103, 102 and 63% | **Missed** in one run of three |
| [Single edits](runs-interfaces.md#single-edits-on-skewed-keys) on skewed keys, against PostgreSQL's | 3×; 8× | With `Update`, at worst 2.1× unbatched and 2.0× batched; 6.5× chained, which is not like with like. With `Get` and `Put`, 0.9× and 0.6× | **Missed** unless chained |
| [Undo of 3 million](#three-million-changes-at-150000-a-second) at 150,000 changes a second | 60 s, or 120 with a crash; 20 s | 22 to 25 s; 23 to 29 s with a node killed | Must reach met |
| Staff p99 during undos, against outside them | 1.5×; 1.1× | 1.16 to 1.32× in the main job, without the swamped run; 1.3 to 1.8× in the [30 s runs](#exports) with no export; 1.2 to 1.6× at 150,000 on 20 cores | Met in the main job; **missed** in some runs with more spare time |
| [Staff p99 during 20 exports](#exports), against none | 1.5×; 1.1× | At worst 1.13× outside undos, and 1.23× in the worst 10 s | Must reach met |
| [Export of one job's 3 million changes](runs-parts.md#rollbacks) | 60 s; 10 s | 16 to 31 s | Must reach met |
| Disk for each change | 300 bytes; 150 | 141 to 147, or 168 to 176 for each client's change | Goal met only if reverts count |
| [`large`](storage-large.md#thirty-minutes) against `standard` | 50%; 80% | 49.5% and 42% of 75,000, with work dropped and the latency gates missed | **Missed** |
| [Restart](#data-larger-than-memory) after a crash, on `large`'s data | 10 s; 3 s | 4.0 to 6.5 s | Must reach met |

[runs-many-machines.md](runs-many-machines.md) has the figures on many machines, where the latency gates do not hold.

## The main job

Six runs of `083df40`, at two rates in turn on one quiet machine, with every answer checked. PostgreSQL did not run on that machine.

| | Gate | 60,000 offered | 70,000 offered |
| --- | --- | --- | --- |
| All gates held | | yes; yes; yes | yes; yes; yes |
| Changes a second | | 60,509; 60,003; 60,142 | 68,922; 69,727; 69,922 |
| Staff saves, p99 in the worst 10 s, ms | 25 | 22.8; 13.2; 14.1 | 14.7; 14.3; 15.0 |
| The same, during undos | | 19.6; 12.8; 14.3 | 14.9; 14.7; 14.9 |
| The same, outside undos | | 15.5; 10.2; 11.6 | 11.4; 11.4; 11.3 |
| Staff reads, p99 in the worst 10 s, ms | 25 | 14.6; 8.7; 9.3 | 9.3; 9.0; 9.1 |
| First audit page, p99, ms | 100 | 48; 30; 33 | 35; 29; 30 |
| First undo, s | | 4.1; 2.8; 3.3 | 2.8; 3.2; 2.8 |
| Slowest undo, s | 15 and 12.9 | 5.9; 6.2; 5.9 | 6.3; 5.2; 5.9 |
| Export, rows a second | 6,000 and 7,000 | 13,276; 18,266; 16,485 | 17,025; 16,047; 17,179 |
| Servers' CPU for a change, µs | | 84; 81; 82 | 71; 71; 72 |
| The drill's CPU for a change, µs | | 29; 27; 28 | 26; 25; 26 |

### Against release 0.1.0

The two alternated at 75,000 a second, with the same drill, built by `scripts/drill_against.sh`. Every answer was checked, and none was wrong.

| | Gate | Release 0.1.0 | `ea35ddd` |
| --- | --- | --- | --- |
| Wait for the host, s | | 0; 0; 2 | 0; 5; 0 |
| All gates held | | yes; no; no | no; no; no |
| Changes a second | | 74,571; 73,749; 58,225 | 74,854; 61,405; 72,004 |
| Dropped | 0 | 0; 16,500; 970,500 | 6,000; 699,000; 50,500 |
| Backlog at the end | 37,500 | 10,430; 9,385; 153,862 | 4,880; 163,909; 89,419 |
| Staff saves, p99 in the worst 10 s, ms | 25 | 21.5; 25.4; 28.9 | 18.5; 23.7; 22.8 |
| First audit page, p99, ms | 100 | 53; 55; 64 | 27; 38; 39 |
| First undo, s | | 4.2; 5.6; 6.3 | 1.9; 2.7; 3.5 |
| Export, rows a second | | 13,022; 11,752; 8,162 | 27,643; 20,222; 24,554 |
| Servers' CPU for a change, µs | | 71; 74; 95 | 68; 88; 73 |

### A later build against 0.2.0 and PostgreSQL

In each of three rounds on one machine, 0.2.0 (`8c464cd`) ran first, then PostgreSQL, and then `b9e661a` at two rates. Misses are in bold.

| | Gate | 0.2.0, 110,000 offered | `b9e661a`, 110,000 offered | `b9e661a`, 130,000 offered |
| --- | --- | --- | --- | --- |
| All gates held | | **no; no; no** | yes; **no; no** | **no; no; no** |
| Changes a second | | 72,638; 73,413; 78,752 | 110,240; 109,939; 98,314 | 101,793; 112,281; 102,920 |
| Changes dropped, thousands | 0 | **2,152; 2,066; 1,615** | 0; 0; **590** | **1,418; 1,120; 1,378** |
| Backlog at the end, thousands | 55, or 65 at 130,000 | **206; 218; 226** | 3; 14; **213** | **256; 71; 247** |
| Staff saves, p99 in the worst 10 s, ms | 25 | 24.0; 23.7; 21.3 | 16.4; **30.7**; 22.1 | **102.4**; 19.8; 19.8 |
| Staff saves, p99 during undos, ms | | 21.9; 21.5; 19.1 | 15.8; 20.6; 19.4 | 63.5; 18.7; 18.3 |
| Staff saves, p99 outside undos, ms | | 22.1; 22.1; 19.3 | 15.6; 22.1; 20.4 | 24.2; 18.1; 18.7 |
| Staff reads, p99 in the worst 10 s, ms | 25 | 15.0; 14.0; 11.4 | 8.3; 13.6; 10.2 | 19.4; 9.5; 9.3 |
| First audit page, p99, ms | 100 | 42; 37; 32 | 22; 30; 30 | 42; 30; 29 |
| Undos in the run | | 7; 5; 7 | 3; 3; 3 | 3; 3; 3 |
| First undo, s | | 2.3; 2.3; 2.5 | 5.4; 6.0; 7.1 | 4.5; 6.6; 6.2 |
| Slowest undo, s | 8.0 to 12.4, by the rate carried | 5.0; 5.5; 5.4 | 6.1; 6.4; 8.2 | **9.6; 8.1**; 7.8 |
| Export, rows a second | A tenth of the rate carried | 26,779; 21,515; 25,125 | 14,617; 14,505; 13,213 | 13,605; 15,145; 13,807 |
| Disk for a change, bytes | 300 | 139; 142; 142 | 154; 154; 153 | 154; 156; 154 |
| Servers' CPU for a change, µs | | 71; 74; 70 | 46; 49; 56 | 52; 50; 54 |
| The drill's CPU for a change, µs | | 33; 38; 31 | 25; 27; 30 | 29; 28; 30 |
| Time withheld from the servers' cores, s | | 0.1; 0.7; 0.1 | 0.1; 2.5; 3.9 | 8.9; 0.6; 0.2 |
| Time withheld from all cores, s | | 0.2; 2.3; 0.2 | 0.2; 11.9; 17.6 | 39.2; 3.3; 0.9 |

The gain has a price. Undos and the export yield to jobs, so at these rates a first undo takes two to three times as long as in 0.2.0, and the export runs at
under 60% of its speed there, by medians. The drill repeats a slower undo less often, so much of the gain is less background work: [without the yielding](yielding.md#what-it-gains-by-itself), one unchecked run carried 82,405 a second, against 114,044.

PostgreSQL 18.6 had three replicas on the same cores, with [a history table and no undo, audits or export](#postgresql-on-the-same-cores):

| | 25,000 offered | 30,000 offered |
| --- | --- | --- |
| Changes a second | 25,097; 25,261; 25,732 | 28,455; 28,446; 29,697 |
| Staff saves, p99 of the whole 20 s, ms | 10.7; 9.5; 11.7 | **54.2; 87.2**; 19.4 |
| Servers' CPU for a change, µs | 128; 125; 139 | 127; 114; 142 |

PostgreSQL is loaded once, and stopped while Recant runs. In each round it reads its tables into memory, warms up for 5 s, and runs each rate for 20 s with four job sessions.
Its history must grow by exactly the acknowledged changes.

### On a contended host

The later build `54c22cb` has run this job only on a host that withheld cores, where **no run held every gate**. At 70,000 it alternated with `017ce58`, whose
system is that of the table above, and the two cannot be told apart. The runs at 60,000 came later, and were not paired. Every answer was checked.

| | `017ce58`, 70,000 offered | `54c22cb`, 70,000 offered | `54c22cb`, 60,000 offered |
| --- | --- | --- | --- |
| Wait for the host, s | 20; 12; 66 | 28; 3; 13 | 355; 351; 128 |
| Changes a second | 67,151; 67,351; 64,433 | 66,234; 68,762; 69,793 | 43,635; 37,684; 50,288 |
| Dropped | 102,000; 48,500; 237,500 | 182,000; 0; 32,500 | 879,500; 1,266,000; 512,500 |
| Backlog at the end | 58,363; 25,381; 126,865 | 110,924; 104,861; 56,867 | 114,360; 141,903; 130,305 |
| Staff saves, p99 in the worst 10 s, ms | 23.7; 21.3; 31.3 | 30.7; 20.8; 22.8 | 338; 303; 64 |
| Servers' CPU for a change, µs | 80; 80; 82 | 81; 78; 76 | 108; 126; 105 |
| The drill's CPU for a change, µs | 36; 36; 36 | 37; 34; 34 | 41; 51; 45 |

### At the goal

Six runs of `a41d4f8` at 75,000 a second, with every answer checked. Each column is one machine. The first was very busy with other work from after its first run until its third.

| | Gate | First machine | Second machine |
| --- | --- | --- | --- |
| Wait for the host, s | | 37; 67; 2 | 2; 1; 0 |
| All gates held | | yes; no; no | no; no; yes |
| Changes a second | | 74,639; 43,166; 75,072 | 70,397; 73,529; 74,799 |
| Dropped | 0 | 0; 1,935,500; 0 | 174,000; 80,000; 0 |
| Backlog at the end | 37,500 | 2,879; 158,637; 43,911 | 68,409; 868; 10,449 |
| Staff saves, median outside undos, ms | | 4.4; 12.8; 4.9 | 7.1; 6.1; 5.4 |
| Staff saves, p99 in the worst 10 s, ms | 25 | 16.7; 905; 19.8 | 24.2; 21.5; 18.9 |
| The same, during undos | | 17.3; 142; 19.3 | 22.6; 21.1; 19.3 |
| The same, outside undos | | 13.6; 780; 15.8 | 19.4; 17.8; 15.5 |
| Staff reads, p99 in the worst 10 s, ms | 25 | 10.5; 144; 12.6 | 15.8; 13.9; 12.1 |
| First audit page, p99, ms | 100 | 40; 335; 46 | 52; 41; 44 |
| First undo, s | | 4.4; 10.8; 3.5 | 5.2; 5.8; 4.0 |
| Slowest undo, s | 12 | 7.4; 10.8; 8.8 | 9.4; 7.5; 9.1 |
| Export, rows a second | 7,500 | 15,008; 7,531; 14,776 | 12,327; 13,520; 14,379 |
| Disk for a change, reverts counted as changes, bytes | 300 | 141; 141; 142 | 146; 147; 142 |
| Servers' CPU for a change, µs | | 69; 127; 70 | 78; 74; 72 |
| The drill's CPU for a change, µs | | 26; 59; 25 | 32; 31; 28 |

Six cores allow 80 µs a change at this rate. When the host runs a tenth slower, as the drill's own CPU shows, the nodes hold the staff's gate and let jobs fall behind.
A repeated undo is slower than the first, as it traces more history.

![Staff waits in each second of the first run, which was the best](staff-waits.svg)

### PostgreSQL on the same cores

PostgreSQL 18.6 ran the same mix with a history table, a primary and two standbys, and commits flushed on two. It had no undo,
audits or export to do. It ran for 20 s at each rate, before each run at the goal. On the first machine it waited 0, 363 and 95 s for the host, and on the second 2 s at most.

| Offered | First machine: changes a second | Staff saves, p99, ms | Second machine: changes a second | Staff saves, p99, ms |
| --- | --- | --- | --- | --- |
| 20,000 | 21,452; 11,776; 13,796 | 9; 3,509; 92 | Not run | |
| 25,000 | 24,602; 9,889; 23,216 | 14; 4,966; 199 | 24,175; 24,292; 23,541 | 11; 10; 36 |
| 30,000 | 25,533; 8,699; 28,435 | 930; 4,928; 526 | 28,450; 28,625; 17,474 | 684; 13; 4,134 |

Of its four runs on a quiet host, three held 25 ms at 25,000 a second, and one at 30,000. We take 25,000 as its best rate.

## Release 0.3.0 against 0.2.0 and the first version

**Offered 110,000 changes a second, Recant held every gate in two runs of three. The target is three of three.** Every answer was checked, and none was wrong.
The three builds took turns on one machine. `a60759eb` is 0.3.0 before its last fixes. [With most of them](runs-other-measures.md#the-main-job-again), two runs of three again held. Misses are in bold.

| | Gate | `a60759eb` | 0.2.0 (`8c464cd`) | The first version (`8058520`) |
| --- | --- | --- | --- | --- |
| All gates held | | yes; **no**; yes | **no; no; no** | **no; no; no** |
| Changes a second | | 109,980; 104,200; 110,069 | 76,583; 76,884; 73,500 | 63,199; 62,407; 53,178 |
| Changes dropped, thousands | 0 | 0; **7**; 0 | **1,789; 1,832; 1,978** | **3,534; 3,776; 3,477** |
| Backlog at the end, thousands | 55 | 2; **197**; 2 | **207; 201; 227** | **225; 215; 218** |
| Staff saves, p99 in the worst 10 s, ms | 25 | 15.0; 15.0; 14.4 | 22.1; 22.3; 24.0 | **645; 827; 878** |
| Staff reads, p99 in the worst 10 s, ms | 25 | 8.0; 8.4; 7.9 | 12.9; 12.9; 13.2 | **100; 139; 145** |
| First audit page, p99, ms | 100 | 23; 30; 22 | 38; 36; 36 | **220; 229; 210** |
| Undos in the run | | 3; 3; 3 | 7; 7; 7 | 3; 3; 1 |
| First undo, s | | 5.6; 5.9; 4.8 | 2.6; 2.4; 2.6 | 11.3; 11.6; 16.1 |
| Slowest undo, s | [By the rate carried](../docs/drill.md#gates) | 6.5; 7.3; 6.8 | 4.5; 4.4; 5.3 | **29.5; 31.4**; 16.1 |
| Export, rows a second | A tenth of the rate carried | 14,550; 13,312; 14,629 | 24,776; 25,760; 24,335 | 8,560; 8,584; 8,533 |
| Disk for a change, bytes | 300 | 156; 155; 157 | 140; 141; 139 | 151; 152; 151 |
| Servers' CPU for a change, µs | | 47; 52; 46 | 71; 71; 73 | 93; 94; 110 |
| The drill's CPU for a change, µs | | 25; 27; 24 | 35; 34; 35 | 27; 26; 32 |
| Time withheld from the servers' cores, s | | 0.1; 0.1; 0.1 | 0.0; 0.0; 1.4 | 0.0; 0.0; 0.2 |
| Time withheld from all cores, s | | 0.1; 0.3; 0.2 | 0.2; 0.1; 5.7 | 0.1; 0.1; 1.0 |

The gain has a price. Undos and the export yield to jobs, so at this rate a first undo takes about twice as long as in 0.2.0, and the export runs at
under 60% of its speed there, by medians. The drill repeats a slower undo less often, so much of the gain is less background work: [without the yielding](yielding.md#what-it-gains-by-itself), one unchecked run carried 82,405 a second, against 114,044.

"Time withheld" is the time for which virtual cores were ready and not run (steal in `/proc/stat`), summed over the cores and the measured 60 s. Each run loaded its records while the one before was judged on other cores. Two of the first version's runs lasted 77 and 78 s, to finish an undo.

## The first builds of 0.5.0

`standard` at 110,000 on six cores, alternated with `7aaba1c5`, with answers checked and none wrong. `cf968809` has the one gate, the declared tables, work by node, the log of news and marks on followers.

| | `cf968809` | `7aaba1c5` |
| --- | --- | --- |
| All gates held | yes; **no; no** | yes; **no; no** |
| Changes a second | 110,450; 107,272; 108,137 | 109,498; 106,292; 106,517 |
| Dropped, thousands | 0; 0; 0 | 0; **114**; 0 |
| Backlog, thousands | 3; **150; 169** | 8; **85; 179** |
| Saves' p99, ms | 14.3; 15.6; 14.9 | 18.9; 22.3; 15.6 |
| Undos in the run; the slowest, s | 3, 5, 5; 6.2, 6.7, 7.3 | 3, 3, 5; 6.2, 7.0, 6.8 |
| Servers' CPU for a change, µs | 45.6; 48.4; 48.3 | 49.1; 50.5; 49.4 |

A second comparison, on another machine:

| | Gate | `e9f45e1f` | 0.4.0 (`7aaba1c5`) |
| --- | --- | --- | --- |
| All gates held | | yes; yes; yes | yes; yes; **no** |
| Changes a second | | 110,333; 110,251; 110,953 | 109,015; 110,896; 108,362 |
| Changes dropped | 0 | 0; 0; 0 | 0; 0; 0 |
| Backlog at the end, thousands | 55 | 6; 4; 2 | 4; 3; **90** |
| Staff saves, p99 in the worst 10 s, ms | 25 | 14.4; 16.1; 15.9 | 21.3; 17.1; **243** |
| Staff reads, p99 in the worst 10 s, ms | 25 | 7.9; 8.1; 8.1 | 11.1; 7.9; 8.2 |
| First audit page, p99, ms | 100 | 24; 27; 29 | 27; 23; 25 |
| First undo, s | | 4.7; 4.9; 4.9 | 5.8; 4.5; 3.9 |
| Disk for a change, bytes | 300 | 157; 156; 156 | 155; 157; 153 |
| Servers' CPU for a change, µs | | 46; 47; 48 | 48; 45; 47 |
| The drill's CPU for a change, µs | | 24; 24; 25 | 24; 24; 23 |

The drill repeats a quicker undo more often. Each run with five spent over two fifths of its time undoing, and missed the gate for the backlog. Over both comparisons, no gain or loss in `standard` is shown.

## Peak, with no limit on waits

The same mix with `--peak --bad-changes 100000 --duration 15s`, with its undos and audits, and every answer checked. The three alternated on the second machine.
PostgreSQL had 16 job sessions, and the history of its two runs above.

| | Recant at `a41d4f8` | PostgreSQL | `baseline` |
| --- | --- | --- | --- |
| Changes a second | 93,337; 83,538; 99,426 | 35,347; 31,204; 36,524 | 69,866; 72,127; 68,337 |
| Staff saves, p99, ms | 19; 20; 20 | 1,121; 1,811; 1,034 | 315; 322; 322 |
| Servers' CPU for a change, µs | 60; 66; 56 | 120; 130; 143 | 82; 81; 86 |
| Wrong answers | 0; 0; 0 | | 0; 0; 0 |

`baseline` is commit `80585206504d`, the first whole system. The median is 1.34 times its peak, with a sixteenth of its staff p99.

## Three million changes at 150,000 a second

Six nodes on 20 cores, at `acc5625`. The two columns alternated. Only the third run of each had its answers checked, and none was wrong.

```sh
recant drill --profile large --records 6000000 --rate 150000 --duration 60s --nodes 6 --server-cores 0-19 --job-sessions 32 --resolve --json
```

| | With `--resolve` | With `--faults kill` in its place |
| --- | --- | --- |
| All gates held | yes; yes; yes | no; no; no: the staff's two |
| Changes a second | 149,830; 148,278; 150,282 | 150,655; 149,392; 149,219 |
| The undo, with its conflict list, s | 24.5; 21.6; 22.2 | 28.6; 23.0; 24.9 |
| Staff saves, p99 in the worst 10 s, ms | 19.6; 15.5; 17.8 | 162; 199; 447 |
| Staff reads, the same | 12.4; 10.2; 11.6 | 30; 25; 44 |
| Staff saves, p99 during the undo, ms | 17.1; 14.6; 16.1 | 74; 110; 306 |
| The same, outside it and the merge | 14.6; 9.7; 10.0 | 11.0; 12.4; 11.8 |
| Bulk merge over 665,000 conflicts, s | 14.0; 12.2; 12.3 | |
| Staff saves, p99 during the merge, ms | 15.6; 13.3; 16.6 | |
| Servers' CPU for a change, µs | 109; 108; 108 | 109; 107; 108 |
| Wait for the host, s | 57; 13; 4 | 24; 20; 85 |

That is 7,500 changes a second for each core. A kill costs the staff a second with a p99 of about 300 ms. In the 25 s after the node's return, three to five more seconds
had a p99 of 55 to 540 ms. These runs predate the cures measured [below](#failures), and have not been repeated.

The merge resolved 54,000 to 59,000 of its conflicts. The drill had since changed the rest, or they could not be merged; [runs-parts.md](runs-parts.md#rollbacks) times a merge of them all.

## Failures

Four-core AMD EPYC virtual machines, with TLS, tunnels between them and round trips of 2 to 6 ms. Each node took 5,000 changes a second, which is Harbor's peak. No answer was wrong, and no work was dropped.
These machines are noisy: with no fault, the staff's p99 was 70 to 87 ms in the median second, and over 200 ms in the worst. A save's wait includes its ten reads.

```sh
recant drill --addr NODES --profile large --records 600000 --bad-changes 60000 --rate 30000 --duration 155s --part 1/2 --lead :7900 --json
```

"Longest call" is of a separate client's single reads and saves, 400 to 600 a second. Each fault was made twice on each cluster, unless one figure is given.

| | Must reach; goal | Six nodes | Three nodes |
| --- | --- | --- | --- |
| A process is killed: staff's p99 in that second, ms | 150; 50 | 60; 95, and 167 in the next | 77; 54 |
| The same: longest call, ms | | 69; 65 | 62; 65 |
| A machine goes silent: longest call, ms | 450; 250 | 288; 253 | 278; 388 |
| It returns from a power loss, with no page cache: staff's p99 in the worst 10 s of the next 20, against the median 10 s before any fault | 1.5; 1.1 | 1.0; 0.9 | 1.3; **2.5** |
| The same: longest call, ms | No stall | 182; 49 | 36; 103 |
| A node's packets are 20 ms late: until it has handed over, s | 5; 2 | | 4.2 |
| Its disk is capped at 200 operations a second: the same, s | 5; 2 | | 4.0 |
| Three nodes become six: staff's p99 in the worst 10 s, against the median 10 s before | 1.5; 1.2 | | 1.6 while replicas move, and **4.6** while groups split |
| Elections in 15 minutes with no fault | | | None |

**Doubling misses its target.** Each group's split kept its callers waiting for 150 to 230 ms, and all six came within 3 s. All six nodes led 16 s after the new ones started.
A node that has restarted leads again 3 to 10 s after it serves, so the others need room for its groups until then.

## Exports

`standard` with `--rate 60000 --duration 30s`, at `2823f66`. The two columns alternated, and answers were not checked.

| | `--exports 0` | `--exports 20` |
| --- | --- | --- |
| Staff saves, p99 in the worst 10 s, ms | 14.3; 38.2; 15.0 | 14.6; 21.5; 18.5 |
| The same, outside undos | 9.1; 18.3; 11.9 | 10.3; 14.0; 11.4 |
| The same, during undos | 14.0; 32.6; 15.8 | 15.0; 20.2; 18.5 |
| Rows exported a second, in all | | 19,302; 17,460; 16,730 |
| Wait for the host, s | 0; 15; 3 | 0; 14; 0 |

## Overload

`standard` with `--rate 200000 --job-sessions 256 --bad-changes 100000 --duration 20s`, about twice the peak, at `a41d4f8`. Each run followed one of the peak's, and answers were not checked.

| | Three runs |
| --- | --- |
| Changes a second | 96,447; 85,277; 63,024 |
| Against the peak just before | 103%; 102%; 63% |
| Requests [refused](../docs/security.md#overload) whole, before any work | 7,815; 11,257; 12,180 |
| Items refused later | 0; 0; 0 |
| Staff saves, p99 in the worst 10 s, ms | 30; 27; 129 |
| Servers' CPU for a change, µs | 59; 67; 91 |
| The drill's CPU for a change, µs | 35; 40; 53 |

The cause of the third run's fall is not known. It had no wait for the host, but a change cost about half as much again as in the first, in the drill as well as in the nodes.

## Data larger than memory

The drill's `large` profile has 3.5 million records, each edited four times, and ten minutes of the mix. Each of three AMD EPYC virtual machines gave its node two cores and 1,331 MiB, page cache included, which is a little over a quarter of its records.
The load came from a fourth, through tunnels with round trips of 2 to 4 ms. Each build ran once on those machines, and was offered more than it could carry.

```sh
recant drill --profile large --age 4 --rate 20000 --job-sessions 32 --seed 1 --json
```

| | Gate | Release 0.1.0 | `cb3134e` |
| --- | --- | --- | --- |
| Changes a second | | 10,000 | 18,030 |
| Wrong answers | 0 | Not checked | 0, in 29 million changes |
| The undo of 1,050,000, s | | 68 | 28 |
| Staff saves, median of the p99s of sampled seconds, ms | | 172 | 103 |
| Staff saves; reads, p99 in the worst 10 s, ms | 25 | | 602; 105 |
| First audit page, p99, ms | 100 | | 819 |
| Export, rows a second | 1,803 | | 4,565 |
| Disk for a change, bytes | 300 | About 173 | At most 280 in the mix, and 205 afterwards |
| Servers' CPU for a change, µs | | 463 | 245 |
| The same, last fifth against first | | 1.52 | 1.10 |
| Disk reads for a change, all replicas | | 2.4 | 1.8 |
| Bytes written for a change, all replicas | | 2,900 | 6,700 |
| The ageing, s | | 370 | 249 |

**No rate has held every gate on such data.** In runs of a million records on one machine, the best at 10,000 a second missed only the audits' gate, and most also missed the staff's saves'.
[The journal](storage-large.md#with-the-live-state) has them all. The memory limit was lifted for the load, most of the ageing and the reading back.

Release 0.1.0 was also killed under load, on all three nodes at once, with 19 GB in each store. From their start until an audit of every group was answered took 4.0, 6.5 and 5.6 s.

## Method

```sh
recant drill --profile standard --rate 75000 --server-cores 0-5 --json > report.json
scripts/plot_drill.py report.json staff-waits.svg
```

The machine is a 32-core AMD EPYC virtual machine with 128 GiB of memory, with all traffic on loopback. Except for data larger than memory, it ran nothing else.
Its host has other tenants. The "wait for the host" is the time for which virtual cores were ready and not run, summed over a run with its load and check. Before the runs, except those of `083df40`, those on the contended host and the large ones, 60 GiB or more
of memory was touched once, as a first touch is slow in such a machine. An unchecked run used a drill built without its final check of answers, and the same nodes' code.
Each run has a new seed, and a cell gives its runs in order. Each node has a 4 GiB cache (512 MiB in `baseline`), which in `standard` holds all the records that it leads.
The export runs without pause and takes spare time, so CPU for a change rises as the rate falls.
