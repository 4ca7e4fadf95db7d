# The starting point

The redesign is judged by ratios to release 0.1.0 (`2c32cb6`) and to PostgreSQL. This page has their figures on the [drill](../docs/drill.md)'s
four full profiles, with every run whose report was kept.

**No machine stayed quiet, so a ratio should come from old and new run in turn on one machine.** Use these figures to choose the rates for that, and as a check on it.
The figures for `long` and `large` are the firmer ones. Those for `desk` are lower bounds, so a ratio to them would flatter a later build.

| Profile | Measure | The release | PostgreSQL 18.6 |
| --- | --- | --- | --- |
| [`standard`](#standard-and-desk) | Highest rate that held the gates | 65,000 in one run, and not 70,000 | 10,000 on 8 cores, in eight runs of eight. Keep the [earlier](runs-main-job.md#postgresql-on-the-same-cores) 25,000, from a quiet machine, as its mark |
| [`large`](#large), aged | The same, for ten minutes | None, from 6,000 up | None, from 1,000 up. 2,000 held for one minute |
| | Most changes a second, with no limit on waits | 11,536 for ten minutes | 9,774 for one minute |
| [`long`](#long) | The undo, at 30,000 a second | 325 s (308 to 449) | |
| [`desk`](#standard-and-desk) | Highest rate that held in any run | `client` 1,500; `http` 800; `grpc` none, from 500 up | 1,450 in one run of two, and 1,000 in six of six |
| | Most changes a second, with no limit on waits | `client` 3,845; `http` 2,010; `grpc` 1,846 | 2,730 |

No run of the release gave a wrong answer. [A later comparison](#what-the-fixes-cost-on-standard) ran it in turn with newer builds.

## Method

The release's servers and client ran under the drill of `3c28968`, with `--seed 1` unless a table gives another:

```sh
scripts/drill_against.sh 2c32cb6 /tmp/recant-0.1.0
```

All machines were AMD EPYC virtual machines, whose hosts had other tenants. Like machines differ in speed by up to a factor of two. The three replicas always had six cores in all.

| Setting | Servers | The load | Its weakness |
| --- | --- | --- | --- |
| 32 cores | Cores 0-5 of one machine with 125 GiB and one disk | Ten other cores, on loopback | The host withheld cores for much of the time |
| 8 cores | Cores 0-5 of one machine with 32 GiB and one disk | The other two cores, on loopback | Two cores are too few for the drill. Its own lateness, which should be under 2 ms, counts in every wait |
| Three machines | Each replica on two cores of its own 3-core machine, with 12 GiB and its own disk | A 6-core machine | A round trip takes 3 ms or more, through a tunnel that runs on the machines' cores. Recant uses TLS there, and PostgreSQL does not |

On one machine, most of the memory was touched once beforehand, as a first touch is slow in such a machine. "Wait for the host" is the time for which virtual cores were ready and not run.
Waits of staff are the p99 of the worst 10 s, in ms, and the gate is 25. The gate for an auditor's first page is 100. CPU is all three servers', in µs for each change. It includes
the export, which takes spare time, so it rises as the rate falls.

## `long`

On three machines, a new set for each run, with 10 million records, 100 million changes of history and 280,000 bad ones.

```sh
recant init --dir id --node n1=db1 --node n2=db2 --node n3=db3
taskset -c 0-1 recant node --dir n1                               # on each machine, with its own folder
export RECANT_ADDR=db1:7401 RECANT_TOKEN=$(cat id/admin.token) RECANT_CA=id/ca.pem
recant drill --profile long --rate 30000 --job-sessions 32 --seed 1 --json
```

| Seed | Undo, s | Of it the plan, s | Writing the history, s | Changes a second | Dropped | Saves | Reads | Audits | Bytes a change | CPU |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 308 | 156 | 840 | 29,512 | 28,500 | 175 | 43.5 | 325 | 78.6 | 144 |
| 2 | 325 | 162 | 911 | 30,183 | 0 | 251 | 46.6 | 335 | 78.5 | 141 |
| 3 | 449 | 225 | 1,239 | 21,432 | 3,855,500 | 338 | 70.9 | 446 | 78.4 | 210 |

The gate allows the undo 28 s. The plan takes half of the time, and the start as long again. The third set of machines was about 1.45 times slower at everything, as writing the history shows.
Each server waited 53 to 182 s for its host in the 34 minutes. A run takes 24 to 34 minutes, and 10 GiB of disk on each server.

## `large`

On three machines, a new set for each rate, with 3.5 million records edited four times each, 1,050,000 bad changes, and 10 minutes measured. The 30 minutes that separate machines allow were not run.

```sh
recant init --dir id --groups 24 --node n1=db1 --node n2=db2 --node n3=db3
mkdir /sys/fs/cgroup/memory/recant                                # on each machine; cgroup v1
echo 1331M > /sys/fs/cgroup/memory/recant/memory.limit_in_bytes
echo $$ > /sys/fs/cgroup/memory/recant/cgroup.procs
taskset -c 0-1 recant node --dir n1 --cache 320MiB
recant drill --profile large --age 4 --rate 12000 --job-sessions 32 --seed 1 --json
```

A node sizes its heap from the limit that it starts with. The limit was then lifted for the load and the ageing, set again when the nodes' `recant_items_total{call="write",code="ok"}` came to 17 million
of the 17.5, and lifted for the reading back. A replica had 5.1 GB after the load, which is 3.7 times its memory and a little short of the profile's 4. After the ageing it had 8.3 GB.

| Offered | Changes a second | Dropped | Saves | Reads | Audits | Undo, s | Export, rows a second | Bytes a change | CPU | The drill's lateness |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 6,000 | 5,859 | 103,000 | 446 | 67.4 | 194 | 35.0 | 4,970 | 172 | 598 | 3.2 |
| 12,000 | 11,536 | 290,500 | 1,834 | 608 | 197 | 42.1 | 4,377 | 172 | 365 | 2.9 |
| 20,000 | 10,850 | 5,383,500 | 2,260 | 590 | 291 | 60.3 | 4,212 | 173 | 403 | 3.8 |
| 30,000 | 9,477 | 12,306,340 | 7,535 | 2,899 | 291 | 88.0 | 3,938 | 173 | 464 | 1.6 |
| 37,500 | 9,023 | 17,148,500 | 2,129 | 377 | 338 | 61.2 | 3,752 | 174 | 512 | 7.0 |

**Every rate missed the gates for saves, reads, audits and dropped work.** Nothing below 6,000 was tried. Offering more than 12,000 gets less done, and in the undo the mix falls to about 3,000 a second.
Each server read its disk 13 to 18 million times in a run, and waited 49 to 325 s for its host. A run takes about 30 minutes, a third of it in reading back.

This is far below the 37,128 a second that was measured before the release, where the records were not aged, a node had 1.9 GiB, and all traffic was on loopback. These runs do not say which of the three matters most.
The network is part of it at the higher rates: on the same machines, `standard` made only 19,878 of 30,000 [offered](#runs-that-measured-the-network).

### PostgreSQL

The same machines, limit, records and ageing. It had no undo, audits or export to do. Each fill factor had its own set of machines, and its rows are in the order in which they ran.

| Fill factor | Job sessions | Seconds | Offered | Changes a second | Dropped | Saves | Reads | WAL, bytes a change | Held |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 90 | 4 | 60 | 2,000 | 1,918 | 0 | 22 | 8.7 | 16,553 | **yes** |
| 90 | 4 | 60 | 4,000 | 3,888 | 0 | 69.1 | 18.6 | 12,179 | no |
| 90 | 4 | 60 | 6,000 | 4,509 | 100,500 | 78.4 | 20.5 | 10,130 | no |
| 90 | 4 | 60 | 8,000 | 3,762 | 323,000 | 388 | 44.7 | 11,560 | no |
| 90 | 4 | 60 | 12,000 | 4,457 | 543,734 | 6,547 | 2,534 | 10,860 | no |
| 90 | 4 | 60 | 16,000 | 3,483 | 956,961 | 6,499 | 2,464 | 9,688 | no |
| 90 | 4 | 600 | 2,000 | 2,077 | 0 | 75.5 | 25.1 | 10,089 | no |
| 90 | 32 | 60 | 6,000 | 5,971 | 0 | 3,669 | 254 | 6,547 | no |
| 90 | 32 | 60 | 12,000 | 9,774 | 151,289 | 12,558 | 2,030 | 5,764 | no |
| 45 | 4 | 60 | 2,000 | 2,067 | 0 | 2,480 | 25 | 11,715 | no |
| 45 | 4 | 60 | 4,000 | 3,838 | 4,027 | 7,791 | 1,990 | 9,055 | no |
| 45 | 4 | 60 | 6,000 | 4,463 | 134,500 | 343 | 32 | 7,476 | no |
| 45 | 4 | 60 | 8,000 | 4,063 | 288,200 | 6,233 | 2,006 | 7,939 | no |
| 45 | 4 | 60 | 12,000 | 4,197 | 580,106 | 5,185 | 2,053 | 7,574 | no |
| 45 | 4 | 60 | 16,000 | 4,310 | 882,207 | 6,515 | 2,081 | 6,840 | no |
| 45 | 32 | 60 | 6,000 | 5,052 | 55,987 | 65,184 | 2,033 | 5,590 | no |
| 45 | 32 | 60 | 12,000 | 6,782 | 402,878 | 47,959 | 2,018 | 5,029 | no |
| 45 | 4 | 600 | 1,000 | 980 | 0 | 73.5 | 13.9 | 9,149 | no |

**The one minute that held, at 2,000, did not hold for ten.** With four job sessions it stops at about 4,500 a second. With 32 it does more, and staff wait for seconds.
The machines also had a few hundred small files replaced early in the ten minutes at 2,000, which may have disturbed that run. Only the primary answers, so it has two of the six cores, and those were 80 to 85% busy from 6,000 offered. After the ageing, the records took 9.1 GiB at a fill factor of 90 and 10.2 at 45, and the history 4.8.

## `standard` and `desk`

```sh
recant drill --profile standard --server-cores 0-5 --rate 65000 --seed 1 --json
recant drill --profile desk --interface grpc --server-cores 0-5 --rate 800 --seed 1 --json      # and http, client
```

Each search went up after a run that held and down after one that did not. Rows are in the order in which they ran.

### On 32 cores

`standard` had the machine to itself. Two searches of `desk` ran at once, on 16 cores each: `grpc` beside `client`, and `http` beside PostgreSQL.
The wait for the host was 263 s over the release's `standard`, 701 s over PostgreSQL's, and 2,361 and 993 s over the two pairs. Each of those took five to eight minutes.

| The release | Offered | Changes a second | Dropped | Saves | Reads | Audits | Undo, s | CPU | The drill's CPU | Held |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `standard` | 65,000 | 64,470 | 0 | 13.5 | 8.7 | 35.7 | 2.8 | 74 | 24 | **yes** |
| `standard` | 70,000 | 50,424 | 1,019,000 | 561 | 91.8 | 168 | 4.4 | 92 | 32 | no |
| `desk`, `grpc` | 3,000 | 1,667 | 147,261 | 8,748 | 2,650 | 10,257 | 42.6 | 3,216 | 1,832 | no |
| `desk`, `grpc` | 2,100 | 1,846 | 26,330 | 6,299 | 2,329 | 1,852 | 49.4 | 3,108 | 1,968 | no |
| `desk`, `grpc` | 1,500 | 1,490 | 865 | 2,624 | 173 | 335 | 4.6 | 3,868 | 2,267 | no |
| `desk`, `http` | 3,000 | 2,010 | 96,308 | 7,386 | 2,472 | 2,573 | 44.5 | 2,918 | 2,331 | no |
| `desk`, `http` | 2,100 | 1,967 | 8,741 | 4,863 | 951 | 1,402 | 32.4 | 2,982 | 2,348 | no |
| `desk`, `http` | 1,500 | 1,497 | 16 | 460 | 62.3 | 160 | 2.0 | 3,789 | 2,224 | no |
| `desk`, `client` | 4,000 | 3,845 | 9,837 | 2,758 | 184 | 381 | 2.9 | 1,276 | 949 | no |
| `desk`, `client` | 2,900 | 2,838 | 3,503 | 2,376 | 111 | 373 | 5.2 | 1,668 | 1,167 | no |
| `desk`, `client` | 2,100 | 2,106 | 0 | 46.2 | 12.2 | 142 | 1.0 | 2,295 | 1,306 | no |
| `desk`, `client` | 1,500 | 1,494 | 0 | 16.6 | 6.4 | 69.5 | 0.4 | 3,139 | 1,526 | **yes** |

A fourth run of `http`, at 1,100, was stopped for lack of time. At 65,000, `standard` took 137 bytes a change and exported 18,414 rows a second.

| PostgreSQL | Offered | Changes a second | Dropped | Saves | Reads | CPU | Held |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `standard` | 25,000 | 20,994 | 239,473 | 4,732 | 2,342 | 178 | no |
| `standard` | 20,000 | 13,689 | 388,349 | 8,413 | 1,503 | 229 | no |
| `standard` | 17,500 | 16,627 | 0 | 129 | 10.6 | 201 | no |
| `desk` | 5,000 | 2,466 | 145,455 | 14,903 | 6,124 | 1,878 | no |
| `desk` | 3,600 | 2,730 | 41,155 | 9,943 | 4,235 | 1,782 | no |
| `desk` | 2,600 | 2,428 | 6,343 | 4,539 | 1,430 | 1,815 | no |
| `desk` | 1,900 | 1,814 | 2,092 | 2,439 | 512 | 1,916 | no |
| `desk` | 1,400 | 1,359 | 604 | 2,190 | 211 | 2,063 | no |

### On 8 cores

Each letter is a machine. The wait for the host is in seconds, over the whole run. One more run each on A and C was stopped for lack of time.
PostgreSQL's searches on G and H ended when the disk filled or the server refused connections, and H's log of its last three minutes was lost.

The release's waits in `desk` hardly fall with the rate here. Its servers use about 4.7 cores at any rate, as the export takes what is spare, and the drill is 6 to 32 ms late on its two.
So these runs say little about where its limit is. `standard` cost 130 to 137 µs a change on F, against 74 on 32 cores.

| The release | Machine | Offered | Changes a second | Dropped | Saves | Reads | Audits | Undo, s | CPU | The drill's lateness | Wait for the host | Held |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `desk`, `grpc` | A | 1,000 | 1,000 | 0 | 274 | 51.5 | 160 | 2.5 | 5,091 | 8.9 | 12 | no |
| `desk`, `grpc` | A | 800 | 799 | 0 | 126 | 24.4 | 79.8 | 0.3 | 6,055 | 5.8 | 2 | no |
| `desk`, `grpc` | A | 650 | 648 | 0 | 220 | 29.2 | 66.8 | 0.8 | 7,349 | 8.6 | 8 | no |
| `desk`, `grpc` | B | 800 | 799 | 0 | 64.8 | 14.7 | 44.0 | 0.4 | 5,989 | 15.6 | 1 | no |
| `desk`, `grpc` | B | 650 | 648 | 0 | 41.8 | 13.2 | 47.1 | 0.8 | 7,329 | 7.9 | 3 | no |
| `desk`, `grpc` | B | 500 | 499 | 0 | 93.6 | 16.2 | 67.4 | 0.5 | 9,190 | 22.8 | 14 | no |
| `desk`, `http` | C | 1,000 | 994 | 366 | 3,332 | 421 | 513 | 1.9 | 4,840 | 31.6 | 108 | no |
| `desk`, `http` | C | 800 | 799 | 88 | 2,598 | 291 | 412 | 1.2 | 5,813 | 19.1 | 158 | no |
| `desk`, `http` | C | 650 | 648 | 22 | 1,269 | 184 | 297 | 3.5 | 6,917 | 24.0 | 187 | no |
| `desk`, `http` | D | 800 | 799 | 0 | 21.1 | 13.6 | 50.5 | 0.7 | 6,056 | 10.6 | 0 | **yes** |
| `desk`, `http` | D | 1,000 | 999 | 0 | 277 | 52.0 | 139 | 0.6 | 5,274 | 10.1 | 13 | no |
| `desk`, `http` | D | 900 | 899 | 0 | 47.1 | 19.2 | 99.4 | 1.2 | 5,692 | 7.8 | 6 | no |
| `desk`, `http` | D | 850 | 849 | 0 | 30.7 | 13.7 | 83.9 | 1.2 | 5,837 | 8.0 | 4 | no |
| `desk`, `client` | E | 1,500 | 1,504 | 0 | 248 | 32.0 | 154 | 2.1 | 3,101 | 8.1 | 13 | no |
| `desk`, `client` | E | 1,200 | 1,206 | 0 | 118 | 18.9 | 107 | 0.7 | 3,843 | 17.2 | 5 | no |
| `desk`, `client` | E | 950 | 953 | 0 | 131 | 20.6 | 83.9 | 0.8 | 4,743 | 9.0 | 8 | no |
| `desk`, `client` | E | 750 | 751 | 0 | 109 | 18.9 | 79.8 | 0.8 | 5,918 | 13.6 | 7 | no |
| `standard` | F | 55,000 | 39,791 | 799,500 | 596 | 96.5 | 129 | 8.4 | 130 | 16.7 | 6 | no |
| `standard` | F | 50,000 | 39,229 | 510,000 | 685 | 103 | 112 | 9.5 | 132 | 14.4 | 6 | no |
| `standard` | F | 45,000 | 37,714 | 343,000 | 498 | 111 | 133 | 8.1 | 137 | 12.7 | 23 | no |
| `standard` | F | 40,000 | 36,966 | 98,000 | 396 | 78.3 | 119 | 7.3 | 137 | 12.6 | 13 | no |

| PostgreSQL | Machine | Offered | Changes a second | Dropped | Saves | Reads | CPU | Wait for the host | Held |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `standard` | G | 20,000 | 19,680 | 0 | 910 | 181 | 140 | 1 | no |
| `standard` | G | 15,000 | 14,867 | 0 | 117 | 27.3 | 153 | 1 | no |
| `standard` | G | 12,500 | 12,825 | 0 | 35.6 | 19 | 156 | 6 | no |
| `standard` | G | 10,000 | 10,056 | 0 | 15.3 | 10.7 | 171 | 2 | **yes** |
| `standard` | G | 10,000 | 9,747 | 0 | 14 | 10.2 | 170 | 1 | **yes** |
| `standard` | G | 10,000 | 10,374 | 0 | 17.7 | 11 | 167 | 3 | **yes** |
| `standard` | G | 10,000 | 10,524 | 0 | 16.6 | 10.3 | 157 | 1 | **yes** |
| `standard` | G | 10,000 | 10,189 | 0 | 19.4 | 10.6 | 174 | 4 | **yes** |
| `standard` | G | 10,000 | 10,321 | 0 | 24.1 | 11.6 | 195 | 15 | **yes** |
| `standard` | H | 25,000 | 24,368 | 14,939 | 7,386 | 2,601 | 123 | 11 | no |
| `standard` | H | 20,000 | 19,793 | 0 | 631 | 97.6 | 150 | 5 | no |
| `standard` | H | 15,000 | 14,889 | 0 | 248 | 47.5 | 175 | 16 | no |
| `standard` | H | 12,500 | 12,155 | 0 | 60.1 | 19.3 | 188 | 25 | no |
| `standard` | H | 10,000 | 9,586 | 0 | 20.2 | 12.4 | 176 | 13 | **yes** |
| `standard` | H | 10,000 | 10,404 | 0 | 18.3 | 12.8 | 187 | 19 | **yes** |
| `desk` | I | 1,000 | 998 | 0 | 5.4 | 1.2 | 1,728 | 0 | **yes** |
| `desk` | I | 1,250 | 1,243 | 0 | 9 | 2.6 | 1,751 | 4 | **yes** |
| `desk` | I | 1,550 | 1,536 | 510 | 2,065 | 71.3 | 1,865 | 4 | no |
| `desk` | I | 1,400 | 1,388 | 0 | 24.5 | 8.5 | 1,788 | 9 | **yes** |
| `desk` | I | 1,450 | 1,447 | 0 | 14.2 | 4.1 | 1,630 | 3 | **yes** |
| `desk` | I | 1,500 | 1,490 | 0 | 56.9 | 18 | 1,574 | 1 | no |
| `desk` | I | 1,450 | 1,442 | 0 | 86.2 | 21.1 | 1,743 | 6 | no |
| `desk` | I | 1,150 | 1,150 | 0 | 21.2 | 9.1 | 1,979 | 21 | **yes** |
| `desk` | I | 1,300 | 1,296 | 0 | 67.4 | 14.7 | 1,805 | 14 | no |
| `desk` | J | 1,400 | 1,391 | 0 | 130 | 22.5 | 2,025 | 4 | no |
| `desk` | J | 1,100 | 1,096 | 0 | 43.6 | 15.1 | 2,115 | 2 | no |
| `desk` | J | 900 | 900 | 0 | 9.3 | 2.2 | 2,325 | 3 | **yes** |
| `desk` | J | 1,000 | 992 | 0 | 24 | 11.6 | 2,225 | 11 | **yes** |
| `desk` | J | 1,050 | 1,053 | 0 | 27.5 | 7.7 | 2,241 | 11 | no |
| `desk` | J | 1,000 | 992 | 0 | 10.9 | 2.6 | 2,273 | 11 | **yes** |
| `desk` | J | 1,000 | 997 | 0 | 20.4 | 4.6 | 2,278 | 11 | **yes** |
| `desk` | J | 1,000 | 993 | 0 | 9.3 | 2.4 | 2,172 | 9 | **yes** |
| `desk` | J | 1,000 | 995 | 0 | 24.7 | 2.9 | 2,129 | 6 | **yes** |

### Runs that measured the network

These had the load on another machine. The servers shared six cores of an 8-core machine, except in the first row, which had three machines. The tunnel's one process took 60 to 80% of a core in the runs that were sampled,
so the attempt was given up. Three more runs were stopped before their reports, and two were void because a second drill was running on the same cluster.

| | Offered | Changes a second | Saves |
| --- | --- | --- | --- |
| The release, `standard`, three machines | 30,000 | 19,878 | 1,030 |
| The release, `standard` | 60,000 | 14,075 | 9,857 |
| The release, `desk`: `grpc`; `http` | 1,000; 1,000 | 1,000; 999 | 2,677; 706 |
| The release, `desk`, `client` | 1,500; 1,000 | 1,495; 1,001 | 120; 186 |
| PostgreSQL, `standard` | 15,000; 20,000; 25,000 | 15,212; 19,182; 19,625 | 1,122; 4,266; 4,753 |
| PostgreSQL, `desk` | 1,000; 1,500; 700; 2,000 | 998; 1,446; 693; 1,881 | 25.6; 2,904; 25.7; 4,161 |

## What the fixes cost on `standard`

Five builds ran in turn on one machine, three times each, at 60,000 a second. **All 15 runs held every gate, dropped nothing and gave no wrong answer.**

| Build | What it is |
| --- | --- |
| The release | `2c32cb6`, under the drill of `a1e0466` |
| Fixed | `a1e0466`: the fixes made since the release, and none of the redesign |
| Fixed, no wait | The same, but a reply does not [wait for the agreed time](time.md) |
| Fixed, no second round | The same, but `GetMany` does not make [its reads agree](reads-that-agree.md) |
| Redesign | `b8aa544`, 66 commits after `a1e0466`, with its own drill, whose load is the same |

| Median of three | Saves, p50 | Saves | Reads | Job chunks | Audits | Undo, s | Export, rows a second | Bytes a change | CPU |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| The release | 4.12 | 14.7 | 9.7 | 126 | 34.6 | 3.2 | 15,668 | 134 | 81.9 |
| Fixed | 4.46 | 17.2 | 11.2 | 678 | 41.4 | 3.1 | 14,983 | 133 | 83.0 |
| Fixed, no wait | 4.69 | 16.7 | 11.2 | 335 | 39.4 | 4.5 | 14,060 | 140 | 84.4 |
| Fixed, no second round | 4.16 | 14.1 | 9.2 | 133 | 33.6 | 2.7 | 16,892 | 131 | 81.0 |
| Redesign | 4.60 | 16.1 | 10.0 | 236 | 37.1 | 3.6 | 15,294 | 140 | 81.6 |

- **The second round is the one cost that shows.** With it, a job's chunk takes 678 ms at p99 against 133, saves 17.2 ms against 14.1, and the export is 11% slower. The two builds' ranges do not overlap in any of these.
  CPU is 2 µs a change higher, or 2.5%, which is within the spread. Without it, the fixed build matches the release in the measured time, within the spread.
- **The wait's cost is too small to see here.** The build without it did no better. The nodes shared one clock and loopback, so they had little doubt to wait out. Between machines the wait is longer, and these runs do not measure that.
- **The redesign shows no gain over the release at this rate.** Its CPU is the same, and its median waits are higher. Its ranges overlap both the release's and the fixed build's, except that its saves' p50 is above the release's in every run. Its third run was its worst by far.
- A whole run took 103 to 111 s with the release, and 123 to 136 s with each later build. The load took 10 to 13 s in every run, so the difference lies in the unmeasured steps, such as the read-back and the check. Its cause was not looked for.

Three runs are few, and one rate does not give the highest that holds. CPU includes the export, which takes spare time, so it understates a difference between builds.

### Every run

| Build | Order | Changes a second | Saves, p50 | Saves | Reads | Job chunks | Audits | Undo, s | Export, rows a second | Bytes a change | CPU | The drill's lateness | Withheld, s | Whole run, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| The release | 1 | 58,707 | 4.12 | 14.4 | 9.3 | 126 | 32.3 | 3.2 | 15,668 | 132 | 83.0 | 2.0 | 0 | 109 |
| The release | 8 | 60,085 | 4.04 | 14.7 | 9.7 | 115 | 34.6 | 2.6 | 16,727 | 134 | 81.5 | 2.1 | 0 | 111 |
| The release | 12 | 60,111 | 4.46 | 18.7 | 11.5 | 306 | 41.4 | 3.5 | 15,082 | 141 | 81.9 | 2.2 | 0 | 103 |
| Fixed | 2 | 60,800 | 4.60 | 17.2 | 11.5 | 678 | 43.1 | 3.3 | 14,562 | 140 | 83.2 | 2.3 | 0 | 123 |
| Fixed | 9 | 60,126 | 4.46 | 17.8 | 11.2 | 749 | 41.4 | 2.7 | 14,983 | 133 | 83.0 | 2.2 | 0 | 130 |
| Fixed | 11 | 60,080 | 4.16 | 15.9 | 10.4 | 277 | 40.2 | 3.1 | 16,500 | 131 | 81.2 | 2.2 | 0 | 127 |
| Fixed, no wait | 3 | 60,173 | 4.64 | 15.9 | 10.7 | 335 | 38.6 | 4.5 | 14,060 | 134 | 84.4 | 2.2 | 0 | 132 |
| Fixed, no wait | 6 | 58,854 | 5.39 | 20.6 | 13.4 | 923 | 41.0 | 4.6 | 12,677 | 140 | 87.6 | 2.4 | 4 | 127 |
| Fixed, no wait | 14 | 60,081 | 4.69 | 16.7 | 11.2 | 306 | 39.4 | 3.1 | 14,755 | 140 | 82.0 | 2.2 | 1 | 129 |
| Fixed, no second round | 4 | 60,167 | 4.16 | 14.1 | 9.2 | 137 | 33.6 | 2.7 | 16,892 | 131 | 82.1 | 2.1 | 0 | 130 |
| Fixed, no second round | 7 | 60,117 | 3.88 | 13.4 | 8.7 | 92 | 32.3 | 2.7 | 17,726 | 133 | 80.1 | 2.0 | 0 | 127 |
| Fixed, no second round | 13 | 60,099 | 4.16 | 15.6 | 10.4 | 133 | 41.4 | 3.4 | 16,807 | 129 | 81.0 | 2.1 | 15 | 136 |
| Redesign | 5 | 60,202 | 4.55 | 15.2 | 9.6 | 168 | 37.1 | 2.8 | 15,686 | 135 | 81.6 | 2.0 | 0 | 133 |
| Redesign | 10 | 60,100 | 4.60 | 16.1 | 10.0 | 236 | 36.4 | 3.6 | 15,294 | 140 | 79.5 | 2.2 | 0 | 123 |
| Redesign | 15 | 60,088 | 5.72 | 20.4 | 12.2 | 408 | 45.3 | 5.3 | 12,705 | 140 | 84.9 | 2.5 | 3 | 125 |

"Job chunks" is their p99 in ms. "Withheld" is the steal time in `/proc/stat` over the whole run, for all cores, rounded down. The host itself counted 29 s of waiting in the 31 minutes.

### How they were run

The machine had 32 AMD EPYC virtual cores and ran nothing else. 48 GiB of its memory was touched beforehand, and there was no warm-up run.
**Each run measured 45 s and not the profile's 60**, to fit the time, so compare these with each other and not with the tables above. Four ran up to 2.1 s longer, to finish the bad day.

```sh
git checkout a1e0466
scripts/drill_against.sh 2c32cb6 /tmp/b-release
go build -o /tmp/b-fixed ./cmd/recant
sed -i 's/s.deps.Clock.Outwait(s.newestShown(resp, failure))//' internal/api/service/service.go
go build -o /tmp/b-no-wait ./cmd/recant && git checkout .
sed -i 's/purpose{together: len(keys) > 1}/purpose{}/' client/get.go
go build -o /tmp/b-no-second-round ./cmd/recant && git checkout .
git checkout b8aa544 && go build -o /tmp/b-redesign ./cmd/recant

/tmp/b-fixed drill --profile standard --rate 60000 --server-cores 0-5 --duration 45s --seed 7 --json    # and each other
```

## How PostgreSQL was driven

It was PostgreSQL 18.6 from conda-forge, as a primary and two standbys, with each commit flushed on two. The driver is the one behind [its earlier figures](runs-main-job.md#postgresql-on-the-same-cores), and is not part of this project.
A record is a `bytea` that the client compresses with zstd, kept inline (`toast_tuple_target` 8160, fill factor 45). One statement makes the conditional update and adds a history row with the actor, the time, the previous version, the reads and the patch back.
History is indexed by (key, time) and (actor, time). Every run checked that new history rows equal acknowledged changes. The driver gained these:

| Addition | Detail |
| --- | --- |
| The drill's gates | Each wait is kept under the second in which it was due, and the p99 of the worst 10 s is judged, for saves and for reads. A visit's first read counts from when the visit was due, and each other from the end of the one before. Nothing may be dropped, and the backlog must end within half a second |
| A lead-in | The first 5 s of each run are not judged, or 15 s in `large`. They count in the rate and in dropped work |
| Ageing | Four rounds, each over a new random order of all records, 500 to a statement from 12 sessions, with the jobs' actors and declared reads. For the load and ageing alone, `full_page_writes` was off and commits waited for both standbys to apply. Then came `analyze`, a checkpoint and the memory limit |
| `desk` | [The drill's mix](../docs/drill.md#the-desk-mix) without the bad job, auditors or export. 1,000 sessions go straight to the primary, with both statements prepared. Visits take them in turn, and a call waits if its session is busy. Zipf's ranks come from a table of running sums |

| Setting | 32 cores | 8 cores | `large` |
| --- | --- | --- | --- |
| `shared_buffers` | 8 GB | 4 GB | 320 MB |
| `max_wal_size`, primary; standbys | 4; 6 GB | 2; 3 GB | 2; 3 GB |
| Huge pages | For `desk` | Yes | No |
| Steady writeback | `sync_file_range` every 200 ms | `vm.dirty_background_bytes` of 16 MiB | The same |
| Sessions for jobs; reads; saves | 4; 24; 96 | 4; 24; 96 | 4 or 32; 32; 16 |

`large` also had `work_mem` 16 MB, `maintenance_work_mem` 128 MB and `wal_buffers` 32 MB. A search reuses one load, so its history grows from run to run. No pooler was tried for `desk`.
The 8-core machines' disks allowed only half the WAL, which doubles the checkpoints, so their `standard` understates PostgreSQL.
