# What bounds one record's saves

## The problem

At 4,000 visits a second, `desk` gives its hottest key about 130 saves a second, and the key took about 100. Its callers then wait for seconds, and they are 3% of all, so the staff's gate is lost.
[Earlier work](shedding.md#the-hottest-key) bounded the crowd's cost, and left the cycle as long as it was.

## The roofline

A caller learns a version only from a read, and a linearizable read shows only what is committed. So one save gets through for each commit and one trip to a caller and back, however turns are given.

| Step | Floor, ms | Mean at 4,000 visits, ms |
| --- | --- | --- |
| The log's sync | 0.5 | 1.4 |
| The store's stamp, which must follow it | 0.5 | 1.4 |
| Half of the append that is under way | 0.5 | 1.4, by arithmetic |
| To a follower and back, and applying | 0.2, a guess | 3.4, the rest of a commit of 7.6 |
| To a caller and back, through another node | 0.4, a guess | 3.5, the rest of the cycle |
| **The cycle** | **About 2, or 500 saves a second** | **11, or 90** |

The syncs' floor is their median in the run with the shortest queue below. **Four fifths of the cycle is waiting for a core.** Go looks at the network only when it has nothing to run,
and one pass through that queue took 0.9 ms on average. The end of each sync, each message and each reply makes one. Neither a beat nor the disk is the limit, as we had supposed.

The gate needs more than a key that keeps up. Three in four of its saves must lose, read, wait in line and win within 25 ms, which by queueing arithmetic takes a cycle of about 5 ms.

## Options

[The patch](hot-keys.patch), for `294bed17`, has each as a switch, with the timers and scripts. Run `go generate ./internal/replication/wire` after it.

- **A door.** A single read waits before and after its shared call, and only a few go on for each look at the network.
- **Turns.** A node remembers which key a connection has just lost. That connection's next read of it waits in line at the leader, and is answered as the save before it commits. If no save follows in 2 ms, twice as many are answered. It replaced the line of losers.
- **No gathering** of a beat's entries for one sync, which also holds back a hurried save.
- **No stamp,** which is unsafe, and only bounds what overlapping the two syncs could gain.

These are single runs of 10 s on 400,000 records, on a 32-core AMD EPYC machine, through gRPC unless they say HTTP. No answer was wrong, and none held the staff's gate.
Those marked \* ran beside a second drill, on the same disk. In runs this short the export takes 13,000 to 36,000 rows a second, as each pass is small and begins as a person's page, so they are harder than the whole drill.

| Visits offered | Variant | Carried | The queue; the key's commit, mean ms | The key's saves; losses a second | Its mean wait, ms | Reads' median, ms | Saves' p99, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 4,000 | None | 4,019 | 0.93; 7.6 | 90; 369 | 870 | 7 | 1,138 |
| | None, HTTP\* | 3,991 | 0.71; 6.5 | 94; 350 | 410 | 6 | 567 |
| | Door of 4 | **3,262** | 0.35; 4.8 | 98; 262 | 52 | **188** | 4,627 |
| | Door of 4, turns, no gathering | **3,020** | 0.41; 4.6 | 89; 141 | 88 | **212** | 12,148 |
| | The same with reads held twice as long and refusals not hurried, HTTP | **3,563** | 0.29; 4.3 | 97; 185 | 45 | **58** | 2,306 |
| | Door of 2, turns, reads held twice as long\* | **3,420** | 0.21; 3.2 | 108; 161 | 27 | **212** | 4,912 |
| | No stamp\* | 4,043 | 1.9; 9.5 | 67; 347 | 1,200 | 9 | 2,046 |
| | No stamp, door of 4, turns, no gathering\* | **3,333** | 0.35; 2.7 | 103; 160 | 31 | **205** | 5,111 |
| | No gathering\* | 3,906 | 1.5; 10 | 71; 412 | 1,100 | 8 | 2,026 |
| | Reads held twice as long\* | 3,899 | 1.4; 10 | 73; 383 | 1,100 | 9 | 2,067 |
| | Turns\*, while the host withheld cores | 3,829 | 2.1; 14 | 42; **1,049** | 1,500 | 11 | 2,194 |
| | Turns, two at a time\*, likewise | 3,701 | 2.8; 21 | 38; **1,156** | 1,500 | 13 | 2,987 |
| 3,000 | None\* | 2,994 | 0.64; 7.0 | 81; 260 | 100 | 5 | 99 |
| | Door of 4\* | 3,047 | 0.30; 4.9 | 82; 119 | 22 | **12** | 352 |
| 2,500, and 405 audits | None\* | 2,472 | 0.54; 5.6 | 62; 110 | 37 | 5 | 59 |
| | Door of 4, turns\* | 2,489 | 0.34; 4.2 | 66; 62 | 16 | **11** | 348 |

- **The door cures the key, and starves the reads.** Ten reads must fit in 100 ms. Background turns went ahead of the door's line, and quicker commits share fewer syncs, on cores that were 90% used already.
- **Turns halve the losses only while the queue is short.** On full cores a trip takes longer than their 2 ms, so the line widens until it is none. They cannot shorten the cycle, which was our first guess.
- **The stamp and the gathering are not the limit** while the queue is long.

With 400 audits and 5 large pages a second, first pages had a median of 16 ms and a p99 of 96 on cores that were 85% used, and 13 and 76 with the door and turns.

At 9,000 visits offered, with no variant, the key took 25 saves a second, saves' p99 was about 20 s, and the bad job and its damage took 35 s. The rate that was carried was not kept. A run with a door of 8 did not end in 70 s.

## A door that cannot starve

[A second form](hot-keys-trickle.patch) holds only replies, and only on a busy node. It lets more through whenever its line would take over 1 ms, and background turns wait for it.
Its tests pass, but **it has not been timed on quiet cores, so it is not in the product.** On cores that were shared with far more work, one run each at 2,500 visits carried 1,463 with it and 1,693 without.

A second try, on `5426a3ea`, again had no quiet cores: a load of 70 to 120 on 32. The nodes had four and the drill two, with 100,000 records, for 10 s through gRPC. The builds alternated, and no answer was wrong.

| Visits offered | Build | Carried | Saves' p99, s | Reads' median, ms |
| --- | --- | --- | --- | --- |
| 1,000 | Without | 940; 962; 955 | 3.1; 2.7; 2.4 | 61; 59; 38 |
| | With | 935; 956; 1,033 | 3.3; 3.1; 1.0 | 75; 62; 23 |
| 1,600 | Without | 1,131; 1,146; 1,317 | 6.6; 6.8; 4.4 | 170; 182; 165 |
| | With | 1,518; 1,076; 1,132 | 2.7; 7.0; 6.8 | 53; 190; 199 |
| 2,000 | Without | 1,026 | 9.3 | 266 |
| | With | 1,764 | 3.4 | 76 |

The patch's three best runs stand out, but its other four are no better than those without, and every run dropped work. That is no clear gain, and says nothing of cores that are just short of full, which the patch is for.

## The CPU

A profile at 2,500 visits, on shared cores, is still flat.

| Part | % |
| --- | --- |
| Writing replies to callers | 11 |
| Reading their frames and headers | 11 |
| A read, on the node that was called | 21 |
| A save, on that node | 8 |
| Calls that were passed on, at the leader | 10 |
| gRPC's own goroutines between nodes | 9 |
| Raft's loop, links, the log and appliers | 13 |
| Allocating, which overlaps the rest. No one place has over 0.4 | 9 |

So no small change frees the third of the cores that would make the queue short at 4,000 visits. What could: a connection of our own for calls that are passed on, or answering a read on the goroutine that read its socket.
