# Runs of release 0.5.0

These ran on [the manual's machine](../docs/performance.md#method), through [runs-release.sh](runs-release.sh). The builds took turns, and each ran its own drill.
Every run had a new seed and every answer checked, and none was wrong. A cell gives its runs in order, and misses are in bold. No run is left out.

## The main job

```sh
journal/runs-release.sh drill ./recant --profile standard --rate 110000 --server-cores 0-5
```

Each of three rounds ran the first version, PostgreSQL, 0.4.0, and then `74bea3fb` at 110,000 and at 130,000. A few fixes came after that commit.

| | Gate | `74bea3fb` | 0.4.0 (`7aaba1c5`) | The first version (`8058520`) | `74bea3fb`, 130,000 offered |
| --- | --- | --- | --- | --- | --- |
| All gates held | | **no**; yes; yes | yes; **no**; yes | **no; no; no** | **no; no; no** |
| Changes a second | | 108,653; 109,338; 111,813 | 109,294; 110,325; 110,666 | 53,047; 60,195; 59,867 | 115,689; 110,325; 123,242 |
| Dropped, thousands | 0 | **11**; 0; 0 | 0; **19.5**; 0 | **3,632; 4,104; 4,281** | **620; 912; 222** |
| Backlog, thousands | 55, or 65 | 4; 5; 9 | 8; 9; 3 | **243; 226; 224** | **266; 263; 210** |
| Saves' p99 in the worst 10 s, ms | 25 | 19.8; 15.0; 20.8 | 15.3; 15.3; 15.6 | **720; 713; 713** | 15.6; **26.2**; 21.3 |
| Reads', the same | 25 | 7.9; 8.1; 7.9 | 8.4; 8.3; 8.7 | **133; 112; 109** | 8.3; 8.4; 8.8 |
| First audit pages' p99, ms | 100 | 32; 28; 27 | 24; 26; 28 | **243; 232; 239** | 38; 36; 30 |
| Undos in the run | | 3; 3; 3 | 3; 3; 3 | 1; 3; 3 | 3; 3; 3 |
| First undo, s | | 5.7; 6.5; 6.0 | 5.8; 5.5; 5.6 | 16.9; 12.5; 12.3 | 5.7; 5.8; 5.6 |
| Slowest undo, s | By the rate | 7.4; 6.8; 6.6 | 6.9; 7.5; 6.9 | 16.9; **30.6; 31.4** | 7.1; 7.4; 6.3 |
| Export, rows a second | A tenth of the rate | 13,064; 14,354; 14,453 | 14,619; 13,791; 14,099 | 7,590; 8,037; 7,800 | 15,021; 13,970; 15,434 |
| Disk for a change, bytes | 300 | 156; 157; 157 | 156; 157; 156 | 150; 151; 151 | 158; 157; 158 |
| Servers' µs a change | | 49.2; 48.8; 47.4 | 49.1; 48.0; 48.3 | 108; 98; 98 | 47.8; 50.4; 45.0 |
| The drill's | | 26.5; 26.4; 26.1 | 25.5; 24.3; 24.7 | 31; 26; 27 | 26.9; 28.8; 25.7 |
| Seeds | | 3285888534; 917253742; 2874904315 | 3522662230; 4259824573; 232792144 | 2170903187; 2659094285; 3971756610 | 1833235506; 3138026415; 416715109 |

The host withheld under 0.3 s from the servers' cores in every run. **The rate, the servers' CPU and the gates held are level with 0.4.0's.** Three figures lean the wrong way: the saves' p99 in two runs, the first undo, and the drill's own CPU, by 7%.
**130,000 is missed.** Six cores allow 46 µs a change at that rate.

### Again, after the last fixes

`fcdf2f76` has the release's code. It took turns with 0.4.0 on another such machine, at 110,000.

| | Gate | `fcdf2f76` | 0.4.0 |
| --- | --- | --- | --- |
| All gates held | | **no; no; no** | **no; no**; yes |
| Changes a second | | 107,165; 108,822; 108,015 | 111,296; 103,198; 109,012 |
| Dropped, thousands | 0 | **41.5**; 0; **9** | 0; **296**; 0 |
| Backlog, thousands | 55 | 9; 1; 10 | 3; **233**; 21 |
| Saves' p99 in the worst 10 s, ms | 25 | 15.6; **45.7**; 14.7 | **39.4; 89.1**; 15.6 |
| Reads', the same | 25 | 8.2; 7.9; 7.6 | 13.2; 11.1; 8.0 |
| First audit pages' p99, ms | 100 | 30; 28; 27 | 28; 27; 22 |
| First undo, s | | 5.0; 6.3; 4.4 | 6.4; 4.8; 2.7 |
| Servers' µs a change | | 50.1; 47.7; 48.4 | 46.6; 50.8; 46.7 |
| The drill's | | 29.1; 27.0; 26.9 | 24.6; 25.6; 23.4 |
| Seeds | | 2180498340; 2137812971; 3228423921 | 1675075288; 3565524506; 2629957581 |

**110,000 is at the edge for both.** Over the six runs of each, 0.5.0 held every gate twice and 0.4.0 three times. The servers' CPU cannot be told apart.
The drill's own was higher in every run, here by about 12%. That is the Go client and the checks together, and we did not find which.

### PostgreSQL

Version 18.6 was started and loaded anew in each round. It warmed up for 5 s, and ran each rate for 20 s with four job sessions. Its history grew by exactly the acknowledged changes. Its driver takes no seed.

| | 25,000 offered | 30,000 offered |
| --- | --- | --- |
| Changes a second | 24,761; 23,929; 25,779 | 23,720; 22,154; 23,771 |
| Saves' p99 over the run, ms | **45; 61; 49** | **3,020; 3,672; 2,789** |
| Servers' µs a change | 141; 133; 125 | 166; 151; 153 |

That is worse than [when it was loaded only once](runs-main-job.md#a-later-build-against-020-and-postgresql). A checkpoint fell in each run at 30,000, and the fresh load may have hurt it too. So we still credit it with 25,000 within the staff's gate.

## Cold data

```sh
journal/runs-release.sh large ./recant --records 3700000 --age 1 --rate 36000 --duration 2m --job-sessions 32
```

A node had two cores and 1,331 MiB. **Each record was aged once, not four times,** and even so a run took nine minutes. The limit on memory was lifted when the work stopped, for the reading back.
The bad job rewrote 1,110,000 records. A run lasts until they are undone, so each measured 159 to 180 s. The first version was not run: it has no `--age`, and there was no time.

| | Gate | `512c1c6a` | 0.4.0 (`7aaba1c5`) |
| --- | --- | --- | --- |
| All gates held | | **no; no; no** | **no; no; no** |
| Changes a second | | 33,701; 34,077; 31,525 | 30,266; 31,725; 33,986 |
| Dropped, thousands | 0 | **236; 238; 702** | **969; 744; 279** |
| Backlog, thousands | 18 | **82; 83; 89** | **74; 87; 78** |
| Saves' p99 in the worst 10 s, ms | 25 | **115; 126; 138** | **493; 135; 108** |
| Reads', the same | 25 | 11; 11; 16 | **37**; 11; 10 |
| First audit pages' p99, ms | 100 | **131; 131; 160** | **156; 127; 115** |
| The undo, s | A third of the rate | 63; 62; 74 | 79; 80; 66 |
| Export, rows a second | A tenth of the rate | **3,335**; 3,491; **2,912** | 3,507; 3,388; 3,833 |
| Disk for a change, bytes | 300 | 236; 224; 235 | 222; 238; 227 |
| Servers' µs a change | | 146; 145; 161 | 167; 162; 149 |
| The drill's | | 43; 42; 45 | 41; 39; 36 |
| Withheld from the servers' cores, s | | 0.1; 0.1; 0.4 | 0.2; 0.1; 0.1 |
| Seeds | | 2833806378; 292767367; 592473084 | 2006490602; 2194322755; 2373381941 |

**36,000 with every gate is missed, and the builds' ranges overlap,** so no gain is shown. The medians are 33,700 against 31,700, and 146 µs against 162.

**The miss comes with the undo.** It fills the last 60 to 80 s of a run. These are thousands of changes a second, and the saves' p99 in ms, for each whole 10 s:

| Build | The first 90 s | From there on |
| --- | --- | --- |
| `512c1c6a` | 38/15 35/14 37/15 36/14 34/14 34/14 37/15 36/17 35/18 | 32/56 20/115 32/91 35/77 31/108 32/95 35/81 |
| | 37/16 35/15 36/13 34/13 39/15 36/14 38/14 37/17 36/15 | 29/102 34/86 34/112 31/119 29/99 31/101 |
| | 38/17 37/17 33/18 36/18 36/19 35/18 37/20 36/19 38/19 | 27/129 24/119 26/117 27/115 25/111 29/110 25/113 30/80 |
| 0.4.0 | 39/15 35/13 36/14 37/13 37/17 37/14 35/15 37/18 35/25 | 29/95 31/97 25/105 27/117 21/493 14/146 24/109 21/89 |
| | 31/23 33/20 33/19 35/16 34/19 39/18 40/15 35/15 36/15 | 34/114 23/118 31/105 30/102 30/109 23/117 24/107 30/71 |
| | 34/15 36/16 38/18 36/16 35/17 35/21 37/20 37/18 35/16 | 32/87 35/72 33/86 32/88 34/104 28/91 27/92 |

[The earlier runs](passing-values.md#at-full-size) that carried 36,000 were of 30 s, and so could not show this. The undo made 15,000 to 18,000 targets a second, where its gate asks about 11,000.
Saves slowed sevenfold while reads held, so look first at what a save waits for behind a wave of cold reverts. That was not traced.

## Not run

The cost of a rule on every record, CPU by the number of groups and of nodes, and `desk` were not timed again. Their last figures are in [guards](guards.md#what-a-rule-costs), [work by node](work-by-node.md#groups-and-nodes-in-memory) and [shedding](shedding.md#the-runs).
