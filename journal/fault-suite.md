# The fault suite and its checker

## The problem

The promises had to be judged by someone who wrote none of the system, from outside, on real
processes under load. The list in `docs/promises.md` was drawn up from the requirements and the
manual. The server's code was read for its wire forms, its retry rules and where it keeps its files;
none of it is called by the checker, and the JSON that the workload sends is encoded separately.

## One ledger, and everything else held against it

A general model of the whole store would have to search over every write whose outcome is unknown.
Instead each write carries a unique `reason`, and a run ends with one audit of all its keys. That
ledger is first held against the clients' own record: every acknowledged write is in it, every entry
was sent by someone, once, with that value. After that it can serve as the truth for snapshots,
scans, audits and rollbacks, which become plain comparisons.

The ledger also settles the unknown writes for porcupine. One that is in the ledger happened at some
time after it was sent; one that is not is dropped, and anyone who saw it then fails the check. No
key's search has timed out. The search without the ledger was only reasoned about, not measured.

A conflict or an "already undone" leaves no change behind, so the moment of its decision is not
visible. The checker accepts such an outcome if it was right at any moment between the cut and the
first conflict list. Reverts are judged exactly, against the version that they replaced.

## Proxies, not a firewall, for partitions

Each node dials each peer through a proxy of its own, so the short form needs no root, and one-way
cuts and delay need no kernel support. A cut holds bytes instead of dropping them, so old messages
arrive late when it heals. A stream cannot lose or repeat a packet, so those two faults use nftables
in a network namespace. Each round is a process of its own, so that checking one does not stall the
proxies of another; that was a precaution, not a measurement.

## Planted bugs

Three one-line bugs were built into the server and run with `--binary`.

| Bug | Result |
| --- | --- |
| A leader reads without confirming its term | `linearizable-keys` failed within 9 isolations and pauses |
| Some audits skip one group | `complete-audits` and `past-never-changes` failed in an 11 s round |
| No disk is ever doubted | **Missed** by 8 faults drawn from old disks, kills and isolations |

The miss was a wrong guess: that random combinations would soon leave an old disk alone with a replica
that lags. They do not, because a disk fault starts from a whole cluster. The fault "old disk that
could outvote" now builds that case on purpose. Two of them made the same bug lose 3,745 acknowledged writes.

Acknowledging before fsync was not planted here, since a killed process keeps its page cache. Nor was
a cursor saved apart from its reverts.

## What it found

A replica that needed a copy never rejoined while writes kept coming: one node fetched about 4,000
copies in 60 s. It ended 9 of the first 18 rounds that ran to their end. It gave no wrong
answer, and it cured itself once the load stopped, so the final checks all passed. It was seen only
because the suite waits for every replica to catch up after each fault, with the load still on.

With that fixed, the same seeds ran 505 faults with one violation: a failover of 2.147 s, when a node
stopped receiving just after another had come back on an old disk. The same fault later cost 2.107 s in 1 of 16 runs of the
short form. A simulation with one follower a little behind then missed 1.4 s in 9 of 24 cuts, and in none of 80 once a replica that refuses
a vote campaigns itself. The two real runs left no record of their votes, so that this was their cause is inferred from the timing.

## Resolves and membership

Both were added later, again by someone who wrote none of the system.

Two people and two jobs race for the same conflicts. A key's standing in the conflict list depends only on its newest
version, so the checker computes it for the version that each resolve replaced. That one function judges the list, each resolve,
each refusal and each job's fates. A planted bug, a job that ignores that a key has moved on, first failed only `recovers`,
because the stale delta made history unreadable. With the delta left out, `no-double-resolve` objected 81 times in a 14 s round.

Rounds that change members have no proxies. Nodes pass addresses to each other in the layout, so a node's private view of its peers would
be overwritten. Telling loopback connections apart in a firewall was only thought about.

## Tests that their authors changed after a failure

| Test | Finding |
| --- | --- |
| `TestAWriteWaitsForTheRetryOfTheOneBeforeIt` | Its first form was never committed. This one fails if two writes to a key travel together. It passes on the older client, which the randomized test beside it catches |
| The specification's client repeats requests | Weaker: it hides a needless error, and most of its writes now carry a key. `calm-without-faults` covers both for the fault suite's calls only |
| `halfDone` | As strict: it still needs some keys decided, and not all |
| `newTestMix` | As strict, with the same tolerances. It passes on 30 seeds, so the new draws were not luck |
| `noTrueTime` | Weaker than the promise. It excused any restart in a seed with a slow clock. Now the restart must meet another fault |
| `vouchIfStranded` | Weaker than the promise. It vouched for any sound machine. Now only for one that has rebooted |
| `TestARestartThatMeetsDamage` | It could pass with no damage at all. It makes 5 to 7 flips, and now needs 4 |
| `TestABadCopyLeavesTheGroupAsItWas` | Weaker: it allowed kept segments and never read them. Now a resumed copy relies on them |
| `TestAnEmptiedNodeRejoinsWhileWritesGoOn` | As strict: exactly one copy of each group |
| `TestCallersDoWithoutTheControlGroup` | Its first form was never committed. Its rollback must now also complete |
| Edits for two groups a node | The counts are as exact. Four tests of the planner lost the denser layout, and now run with both |
| The console | Its expectations are as strict. Its wait had doubled, and is 30 s again |
| The command line | Imports lost four checks, now restored: no line skipped, each a write or a coded error, a long line's number, and an overwrite |

With the two allowances narrowed, 1,000 seeds passed. What is left of them is in the promises' limits.

## Clean stops

The Go client showed `outcome_unknown` in clean stops: once for a write whose retry met `not_found`, and in 2 of 65 timed stops for a
resolve whose retry met a mismatch. After the fixes, the same seeds gave no error in 65. One other failure of the short form, on a
starved machine before those fixes, is unexplained, because its message was not kept.

It came back in about one rolling restart of 90, because the client closed a connection at its first failure. A stopping node gives three such failures while it
still answers calls: it ends the stream, refuses a new call, and refuses a probe. The connection is now retired instead, and closed when it owes nothing.
Also, gRPC silently retries a call that the node says it never took, even with retries disabled, and reports only the refused dial. The stream now sends nothing before the
node's header, which costs a round trip on each new connection, and unary calls follow gRPC's events. Matching the error's text was considered, and rejected as fragile.

## Separate machines

The faults came from outside, so their times had to be learned. Each machine sent the others a UDP beat every 20 ms, and told the client's machine whom it heard
and how far its clock was off. The checker's windows, and the count of faults inside rollbacks, came from that log.

The five-replica run was made twice. The first reported two elections with no fault. The start script had taken a dead, unreaped process for a running node, so the cluster
first started at the first restart, inside the calm window. The nodes' logs and the beats both show that. No other check failed in it. The second had the same seed and
faults, and 25 s more load, since the first's last fault had come after its load ended.

I expected real power loss to catch the planted acknowledgement before fsync. It did not, in eight losses of all five machines with the disks slowed. The likely reason is that
the patch syncs microseconds after it acknowledges, and a sync that has begun ends before the power is cut. A build with no sync of the log was caught at once.

## The stall after a start

Twice, writes got `outcome_unknown` in the first seconds of a cluster on a busy machine. The suite's proxies, and TCP's timers on new connections, were wrong guesses.
A scratch build kept Go's flight recorder on and dumped it when a peer connection was dropped. Of 29.7 s in which goroutines ran over 40 ms without a break, 25.2 s
ended in the head cache's `put`. That table is indexed by hash and had huge pages, so a node's first few hundred keys each faulted in 2 MiB, on every core at once, until pings timed out.

At `4cdaab0`, with ten clusters starting at a time, 18 of 30 rounds failed with huge pages put back, and 1 of 30 without. That one was a caller's own
700 ms timeout, recorded as 363 ms: the suite stalled between starting the timeout and noting the call's beginning. The order of those two is now reversed.

## Later promises

Rolling restarts, `Update`, the order within a batch, the client's exports, the change feed and pauses were promised and never recorded. A feed's pages, put together, are
judged as one audit, and a planted cursor that skipped 2 ms was caught in an 18 s round. A planted bug that applied the rest of a broken chain of updates was first **missed**:
only 3 of 160 updates ever lost a race. With a rival writer beside each chain, it failed 23 keys in 16 s.

Rolling restarts failed twice in one long run. One is a fault of the client. In the other, the restarted node found that a file had been deleted, by a fault
half a minute earlier, and its rebuild forced elections. The suite first dropped the whole window if it had ever damaged that node. A second reading found that too generous: it also excused
the stop before the discovery, a rebuild after a damaged log, and any later rebuild in the round. Now a spoiled file of the store excuses one rebuild, and the window still counts until the node's exit.

## Earlier runs

| Commit | Run | Faults | Result |
| --- | --- | --- | --- |
| `cb4dc6c` | Five virtual machines, three clusters | 54 | No violation in 2.2 million changes. The slowest failover was 913 ms. A build with no sync lost 35,296 of 42,524 writes |
| `9cceae6` | `--privileged --parallel 5 --seed 400`, less its last round, which ran out of time | 482 | `invisible-clean-stop` in two rounds, described above. The slowest failover was 891 ms |
| `8cffe39` | `--privileged --parallel 3 --seed 701 --faults 75`, with `--cache=4MiB` | 76 | No violation |
| `8cffe39` | `--parallel 2 --seed 511 --faults 80 --per-round 40 --rollback-keys 80000 --jobs 0 --only kill --only 'power loss'` | 80 | No violation, in 29 rollbacks of up to 26,454 conflicts |
| `eea3054` | `--parallel 3 --seed 8951 --faults 18 --per-round 6 --only 'rolling restart'` | 18 | No violation |

## The release's check

The last list of promises found one that was too wide: the ten minutes of an idempotency key are measured in versions, so they do depend on the agreed time. That was read from
the code, and not run.

A rollback's status sometimes passed the workload's 700 ms timeout well after the faults had ended: once in 21 rounds on one machine, and six times on five machines. The status of a finished
rollback waits up to 5 s for its trace, as the manual says. That this was the wait is inferred; each was answered when asked again.

One run on five machines failed `recovers` (`watch --seed 32105`), and was not repeated. The last page had been out for only 154 ms, so I first took the check's fixed minute to be at fault. But during one
export on the idle cluster, `recant_background_cores` fell to 0.01 to 0.03 on all five nodes. The two slowest nodes also lost 6 to 9% of their time to the host. Whether late
timers or late round trips raised the pressure was not measured. The check is unchanged. `f102c6d` made the spare time follow only the wait for a core. Its run had other faults and 5% fewer
changes, so it did not show how much that gained.

| Commit | Replicas | Power lost on 1, 3 or all 5 machines | Partitions, and of those one-way | Clock steps of 500 ms or a year, either way | Changes | Rollbacks | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `bcff4d0` | 3 | 4, 0, 3 | 11, 6 | 15 | 1,454,515 | 69 | None |
| `36333d4` | 3 | 8, 0, 5 | 9, 4 | 10 | 1,429,259 | 67 | `recovers` |
| `36333d4` | 5 | 2, 3, 4 | 4, 2 | 4 | 507,538 | 44 | None |
| `36333d4` | 3, with disks held to 600 operations a second | 0, 0, 5 | 0 | 0 | 35,110 | 9 | None |
| `f102c6d` | 3 | 9 on fewer than all, and 3 | 11 | 9 | 1,358,172 | 58 | None |

Of the 87 faults before the last row, 19 began among a rollback's reverts. The slowest failover was 919 ms. On one machine it was 784 ms:

| Commit | `recant-faults` with | Faults | Changes | Rollbacks | Violations |
| --- | --- | --- | --- | --- | --- |
| `bcff4d0` | `--privileged --parallel 4 --seed 31000` | 511 | 8,210,083 | 1,150 | None |
| `bcff4d0` | `--seed 7754 --faults 25 --rollback-keys 12000` | 25 | 1,976,682 | 70 | None |
| `36333d4` | `--privileged --parallel 4 --seed 33001 --faults 100` | 101 | 1,320,359 | 158 | None |
| `f102c6d` | `--privileged --parallel 3 --seed 771900 --faults 150` | 151 | 2.0 million | 219 | None |

## Updates that take turns

The author of the turns extended the workload and the checker. Every change there only adds a caller, a case or a condition. To see whether a wrong `Update` is caught,
ten bugs were planted at `a6812cc`, and each met 150 seeds of the simulation and the tests of updates.

| Bug | Seeds that failed | A test failed |
| --- | --- | --- |
| A save with a turn skips its condition | 146 | Yes |
| The client declines on a chain that broke | 89 | No |
| The leader confirms a decline without a majority | 16 | Yes |
| The client declines without asking | 12 | Yes |
| A decline does not wait for proposals in flight | 11 | Yes |
| A plain read sees a proposal in flight | 7 | Yes |
| A decline ignores the term | 2 | Yes |
| The client takes a failed save as proof of its offer | 1 | No |
| A save ignores the term | **0** | Yes |
| The client leaves out the turn | **0** | Yes |

The last two need a new leader to give a lost version to another value, and versions are nanoseconds, so only a test that forges one meets them. The two with no test now have one.

## Restores, floods and direct reads

None of these had met the checker. The suite's nodes saw 125 GB of memory and the simulation's files have no descriptors, so no direct read ran, and three jobs never made a batch wait.

A restore is judged by carrying one record across it, so that every check applies with no new model. The first version stopped the traffic at a step of a rollback and then took the backup. Its cut
fell among no reverts in the rounds that I looked at: they take about 40 ms, and a cut is 100 ms ahead. The suite now withholds a start or a resumption, and sends it while the backup is fixing its cut.
In three rounds of six, the reverts then lay on both sides of the restore.

With `--flood 200`, three nodes refused 185 batches and five nodes none.

| Commit | Run | Faults | Result |
| --- | --- | --- | --- |
| `a6812cc` | `--privileged --parallel 2 --seed 910000 --faults 400`, on saturated cores | 405 | One pair out of `tokenless-order`, by 1.1 ms, in 6.6 million changes. The slowest failover was 759 ms |
| `a6812cc`, with the first `--restore` | `--privileged --restore --rollback-keys 20000 --jobs 1 --per-round 8 --seed 911003`, stopped after three rounds | 29 | No violation |
| `a6812cc`, with `--restore` | The same with `--per-round 4 --seed 911101 --faults 24`, on saturated cores | 32 | `recovers` in one round of six: a scan took over a minute |
| `2b389e5` | `--privileged --flood 200 --jobs 0 --per-round 8 --seed 912007 --faults 16` | 17 | No violation |
| `669a99f` | `--privileged --restore --rollback-keys 20000 --jobs 1 --per-round 4 --seed 911101 --faults 32`, after the fix of scans, on less busy cores | 42 | No violation |
| `2823f66` | `--privileged --parallel 2 --seed 913001 --faults 300` | 306 | No violation |
| `9459d1c` | `--privileged --seed 910013 --faults 25`, after the fix of starts. The timing differs, so this does not show the fix | 26 | No violation |
| `9459d1c` | `--privileged --parallel 2 --seed 914001 --faults 150`, with only clock faults, power losses, delays and resets | 152 | No violation |
| `9459d1c` | `--privileged --flood 400 --jobs 0 --per-round 6 --seed 912101 --faults 12` | 12 | No violation, with 1,218 calls refused as `overloaded` |

## The final check

| Commit | Run | Faults | Changes | Rollbacks | Result |
| --- | --- | --- | --- | --- | --- |
| `9308a85` | `--privileged --parallel 3 --seed 920001` | 508 | 7,365,810 | 1,085 | No violation. The slowest failover was 746 ms |
| `9308a85` | `--privileged --restore --rollback-keys 20000 --jobs 1 --per-round 4 --faults 32 --seed 921001` | 38 | 2,325,666 | 68 | No violation |
| `9308a85` | `--privileged --flood 400 --jobs 0 --per-round 6 --faults 24 --seed 922001` | 25 | 1,527,955 | 66 | No violation |
| `9308a85` | Five machines, five replicas, direct reads (`watch --seed 940002`) | 22 | 841,554 | 107 | `recovers`: an audit was on page 127 of 169 after its minute |

That was the earlier failure's symptom again, from another cause. During an export from the failed cluster, the serving node's cores were 70% idle, and its `recant_background_cores` was 0.01 to 0.04.
Nothing else was running, so the waits for a core were the export's own. Once slices wait for the disk six may run on two cores, beside the encoding of pages; which of those made the waits was not measured.
With five replicas on five nodes, one node reads every group.

Leaving such slices out of the average was considered. It would have changed the behaviour under load, which had been measured. Instead the spare time now shrinks only on a node that has had
a read or a write in the last second. On the same folders, one run each, an export went from 52 pages in 25 s to all 169 in 28.5 s; the nodes were restarted in between. Beside even light traffic, such an export can still hold itself at its floor.

All the runs on five machines, before and after that fix, were these. Their slowest failover was 945 ms.

| Commit | Cluster | `watch` with | Power lost on one machine, and on all | Partitions, and of those one-way | Clock steps | Pauses | Changes | Rollbacks | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `9308a85` | 3 replicas | `--duration 290s --seed 940001 --jobs 2 --rollback-keys 4000` | 5, 3 | 7, 4 | 5 | 2 | 1,293,642 | 116 | None |
| `9308a85` | 3 replicas | `--duration 175s --seed 940004 --jobs 0 --rollback-keys 40000` | 2, 3 | 0 | 0 | 0 | 1,417,130 | 21 | None |
| `9308a85` | 5 replicas, 4 MiB caches, direct reads | `--duration 290s --seed 940002 --jobs 2 --rollback-keys 2000` | 5, 3 | 7, 4 | 5 | 2 | 841,554 | 107 | `recovers` |
| `083df40` | The same | The same | 5, 3 | 7, 4 | 5 | 2 | 910,773 | 121 | None |
| `083df40` | 3 replicas | `--duration 85s --seed 940003 --jobs 0 --flood 400` | 1, 1 | 2, 1 | 1 | 0 | 825,364 | 33 | None |

On one machine, at `083df40`, the slowest was 805 ms:

| `recant-faults --privileged` with | Faults | Changes | Rollbacks | Violations |
| --- | --- | --- | --- | --- |
| `--parallel 3 --seed 930001` | 508 | 7,824,954 | 1,165 | None |
| `--restore --rollback-keys 20000 --jobs 1 --per-round 4 --faults 20 --seed 931001` | 23, and 5 restores | 1,838,814 | 49 | None |
| `--flood 400 --jobs 0 --per-round 6 --faults 18 --seed 932001` | 21, and 1,099 calls refused | 741,930 | 37 | None |

## The check of the last changes

The changes after `083df40` were to the Go client's routes and edits, to copies, to the hand-back of leadership and to how a node measures its peers' silence. The check was
repeated at `54c22cb`, and `docs/promises.md` has its results. It had one new run on separate machines, with changes of members, which failed both times that it was made.

The first time, `fast-failover`, `calm-without-faults` and `invisible-clean-stop` failed, with no wrong answer in 442,175 changes. The script had started one node while the last run's killed process still held
its port. That node stayed down for two minutes, so each fault was a second one. The script now waits for the ports, and sends no load to a cluster that is not whole.

The second time, with the same seed and faults, those three passed and `recovers` failed. For a third time it was an audit that outlasted its minute, and the cause was new again: no node's spare time was cut
(`recant_background_cores` was 0.8 to 1). The serving node's machine lost 49% of its time to its host, and the others 0 to 2%. Both were measured a minute or so after the failure, so that this was its cause is inferred.
Why half the CPU gave a quarter of the speed was not measured. Nothing in the system or the check was changed, and the run was not made again. That machine was replaced before the next, different run.

Several tests had failed on a slow machine. Someone who wrote none of the changes read each.

| Change | Finding |
| --- | --- |
| The drill's quotas | The drill was wrong, not its test. The test's bounds and the drill's checker are the same |
| The rollback tests repeat a batch, with a key and conditions | The old harness took a documented answer for a failure, and repeated writes with no key. Every write must still succeed |
| Plain HTTP and gRPC callers repeat an unanswered call, and keyless tests start over | The same, and every assertion on the last reply stands. Like the specification's client, they now hide a needless error |
| The console's download, the token's expiry, the backups' aim and the late pause | Only the set-up waits or is repeated, and only for a cause that the test verifies. The assertions are the same |
| CI runs three packages alone, and the simulation in parts | The same tests and limits. Only the time after which `go test` gives up is longer |
