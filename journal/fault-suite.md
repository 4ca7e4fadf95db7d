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

## The check of the fixes since 0.1.0

Someone who wrote none of the fixes listed the promises again. Old machines and declared scans had their checks already. Three things had none under faults.

| Promise | What the workload now does | Its planted bug was caught by seed |
| --- | --- | --- |
| `reads-agree` | Reads several busy records in one call. The answer must be the ledger at its newest version, which is more than causal order asks | 3 |
| `operators-calls-once` | Suspends and lifts in turn, leaves attempts at other nodes, repeats reversed requests, and writes as the actor. It also repeats a pause after its resume | 2 |
| `tokenless-order`, after a read | Nothing new: a reply that showed a write now counts as its acknowledgement | None was planted; a wrong history tests it |

All nine planted bugs are caught. These runs were on four cores of a busy machine, and none had a violation.

| Commit | Run | Faults or seeds | Changes | Rollbacks |
| --- | --- | --- | --- | --- |
| `6be12af`, before the new checks | `run.sh` from 2700001, for four minutes | 666 seeds | 523,418 | 4,522 |
| `d016ea8`, with them | `run.sh 2710001 2710080` | 80 seeds | 57,778 | 473 |
| The same | `--privileged --parallel 2 --seed 2720001 --faults 120 --per-round 20` | 121, of 41 kinds | 1,436,026 | 139 |
| `f8477dd` | `run.sh 2730001 2730500` | 500 seeds | 416,944 | 3,631 |
| `f8477dd` | `MOVING=1 run.sh 2740001 2740080` | 80 seeds | 219,204 | 1,820 |
| `f8477dd` | `--restore --per-round 4 --faults 8 --jobs 1 --seed 2750001` | 11, and 2 restores | 168,383 | 30 |
| `f8477dd` | `--per-round 12 --faults 24 --jobs 1 --seed 2760001`, with only old machines, pauses, starts with a wrong clock and power losses of all | 24 | 122,041 | 21 |

The slowest failover among the 121 faults was 954 ms, beside a slow node. No flood was run, so `overload-spares-edits` had no case.

| Found by reading | Outcome |
| --- | --- |
| A receipt never expired, though the contract said ten minutes. A reader who kept or borrowed one could read those minutes for ever | Fixed: `TestAReceiptExpires` |
| The Go client's door dropped a rollback control's key. A late pause could then have left a rollback paused, and failed the run with no fault of the system | Fixed |
| An export page is copied several times, and only its rows are reserved. That is the likely cause of one failure of `TestAFloodOfLargeReadsTakesBoundedMemory`, at 1,300 MiB | Sizing the lines first cut their garbage from 2.1 to 0.7 times the rows' own. The peak was 569 and 523 MiB before, and 436 after. The failure was not reproduced, and the HTTP reply's copies remain |

### Changed tests

| Test | Finding |
| --- | --- |
| `TestOneWrongZoneMovesNobody` | **Weaker.** Its zone, with three of five nodes, was wrong from the start, and now only goes wrong later. A start counts clocks so that no minority sets the time, and both cannot hold. It is now a limit of `true-time` |
| `TestAFloodOfLargeReadsTakesBoundedMemory` | New, but its bound rose from 900 to 1,200 MiB before it landed. No peak in three runs passed 569 |
| `TestAnAcknowledgementFromJustBeforeTheRestore` | Its expectation is reversed, as five replicas now leave doubt on three answers. It fails if a leader keeps an older incarnation's acknowledgement |
| `TestAVoteFromJustBeforeTheRestore` | As strict. It takes the first node that logs for the candidate, and an idle replica now logs its commit; the wait lets that pass. It fails if two answers of five end doubt |
| `TestTwoOldDisks` | Stricter. Both cases fail with that bug, and if doubtful answers count as sound |
| The excuses of time | The simulation's are narrower. So are the suite's: a lead, or a lag of over 2 s, is excused only beside slow links |
| The other tests of `hlc` | Those of pulls went with that mechanism. The rest keep their 1 ms, and add the order |
| The drill's `fold.go` | Weaker by design, in `long` only: an audit's row of a folded change is held to order and filter, and may be missing unnoticed. The sampled keys, and all the damage, are judged whole, and the report says so |
| The drill's desk test and its Zipf test | Only their landed forms were read. One requires the kill, and the other holds four ranks to 4% |
| The importer's and the command line's; fields by value; `partly_applied` | Each new expectation is the new behaviour, and as exact. The fuzzer of JSON lines lets a row span lines only if they are one value |
| The pages of audits | Stricter: no page may pass its bytes, or leave room for the next row |
| The provider's cached tokens | As strict. Signing in again now waits out the revocation's minute |
| `compat`'s unstored fields | A scan's read set holds its `as_of`, which was already left out |
| Unknown formats, the starved dial, the vouch's record, the console, the clerks and the models of scans, `late_test.go` | As strict, or new |

### As a user

On local clusters, with other inputs than the tests use, these gave no wrong result: keys with odd spaces, escapes and footers' names through CSV; six kinds of broken encoding; codes, amounts and footers;
ambiguous times; respelled fields; pages of a scan beside deletions; reused keys; the warnings; floods of five kinds of large read (685 MiB at most, under a heap limit of 1 GiB); one node upgraded alone, and then all;
a vouch for all (2.2 s); and an old machine. The console, the provider's tokens, gRPC's page size, Python's large numbers and the staff's wait beside large patches were not tried that way; only their tests were read or found.

## The check of the redesign

Someone who wrote none of it checked the live state, the archive, the indexes, the search, catching up, the elections, the request path and the scheduler. No round on real processes had
ever sealed a segment, so the suite gained `--archive`: segments of 64 KiB leave after 2 s. That also builds live states, which "damaged history" can then strike. Odd seeds have small caches.
The machine's 32 cores had a load of 30 to 190 for most of it. No run gave a wrong answer.

| Commit | `recant-faults --privileged` with | Faults | Changes | Rollbacks | Result |
| --- | --- | --- | --- | --- | --- |
| `86d3e46` | `--seed 3100001 --faults 100 --per-round 20 --jobs 2` | 102 | 837,928 | 64 | No violation |
| The same, and the new flag | `--archive --seed 3140001 --faults 60 --per-round 15 --jobs 1` | 56 | 152,609 | 16 | **A node exited** in seed 3140004, whose record could then not be checked |
| `eedf228` | `--archive --restore --seed 3160003 --faults 16 --per-round 8 --jobs 1` | 17, and 2 restores | 203,398 | 24 | **`valid-requests-accepted`**, by the workload's own fault |
| `a6f87a8` | Seed 3140004 again, after its fix. The timing differs, so this does not show the fix | 15 | 390,556 | 92 | No violation |
| `af3d8ff` | `--parallel 2 --seed 3200001 --faults 120 --per-round 20 --jobs 2` | 121 | 1,512,149 | 236 | No violation |
| `af3d8ff` | `--archive --parallel 2 --seed 3210003 --faults 80 --per-round 20 --jobs 1` | 82 | 770,435 | 154 | No violation, with 4,300 segments of change records evicted |
| `af3d8ff` | The restores of seed 3160003 again, after the workload's fix | 17, and 2 restores | 343,522 | 69 | No violation |
| `af3d8ff` | `--flood 400 --jobs 0 --per-round 6 --faults 6 --seed 3230001` | 7 | 184,493 | 11 | No violation |
| `f4a5b31` | `--archive --seed 3290003 --faults 15 --per-round 15 --jobs 1` | 15 | 90,489 | 16 | No violation |
| `445938d` | `--seed 3320003 --faults 15 --per-round 15 --jobs 2` | 15 | 224,871 | 36 | No violation |
| `445938d` | `--archive --seed 3330001 --faults 15 --per-round 15 --jobs 1` | 15 | 88,125 | 19 | No violation |

Three quick drills with `--resolve` had every answer right: `--faults kill-all` near `86d3e46`, where the starved cores missed five gates, and `kill` and `kill-all` at `af3d8ff`, whose gates were not read.

| Commit | `run.sh` | Passed | The others |
| --- | --- | --- | --- |
| `86d3e46` | `3120001 3120200` | 189 | 11 ran out of real time |
| `86d3e46` | `MOVING=1`, `3130001 3130040` | 40 | |
| `86d3e46` | `ARCHIVE=1`, `3110001 3110100` | 77 | 23 ran out of real time. One of those, **3110069**, then failed `recovers` |
| `af3d8ff` | `3240001 3240400` | 399 | 1 ran out of real time |
| `af3d8ff` | `MOVING=1`, `3260001 3260060` | 55 | 4 ran out of real time. 3260021 failed after its checks had passed |
| `af3d8ff` | `ARCHIVE=1`, `3250001 3250120` | 119 | **3250034** failed after its checks had passed |
| `f4a5b31` | `ARCHIVE=1`, `3280001 3280060` | 60 | |
| `445938d` | `3300001 3300100`, and `ARCHIVE=1` with `3310001 3310030` | 130 | |

The script gives a seed 20 s of real time. To tell a hang from a starved core, each seed in the last column was replayed once with 150 s. All but 3110069 passed, in 1 to 15 s of CPU. Replay is not exact, so that is
evidence and not proof. For 3260021 and 3250034 the script kept only the first line of the test's output. The former probably ran out of real time as it ended, but that was not shown.

| Found | Cause | Outcome |
| --- | --- | --- |
| A node exited as it dropped a replica | Its first scrub, a minute after a start, can note its place in the folder while that is being deleted. The timing fits; the stray file was not seen | Fixed: `TestAScrubLeavesNothingInADroppedGroupsFolder` fails without it |
| By reading: a folder that is not shared could still let history go | Each new leader put the "missing" bundles in its own folder, until all had read them back. A folder that was moved away was made anew, and history left for it | Fixed by the marker, and tried as a user |
| 3110069: an audit's page took over 30 s | The simulation's cache of chunks was 64 KiB. With 32 MiB and no other change, 7,986 reads became 2,588 and the seed passed | Fixed: the cache has that floor |
| 3250034 | In its replay the last evictions took 29.6 of their 30 s, with three round trips for each upload. It may instead have run out of real time | The marker is now looked for before and after a batch. They take 17.5 s |
| `for_update` was refused as invalid | The workload's caller moved to an HTTP door when its node left | The workload is fixed. No check changed |
| `doubtful-replica-votes` was **missed** | Its scenario caught it in 5 runs of 10: a winner that cannot commit shows as no leader | The scenario also requires that no term begins, and catches it in 10 of 10. At `af3d8ff` all ten bugs are caught |

Reading found nothing in the search's end condition, the live state's floor, the rule that keeps a term, catching up, shared reads, the brief stream, the replies in pieces or `Edit`'s turns.
The index's files and the summaries were not read. The suite does not call `Edit`, and only the simulation forces a search or has an archive that fails.

### Changed tests

| Test | Finding |
| --- | --- |
| `TestWaitsForACoreCutTheSpareTimeOnlyBesideTraffic` | **Weaker.** It went with its rule, which had cured a failure of `recovers` above. Both were restored in `445938d` |
| The budget's other tests | Rewritten for one queue. Shares and reserves keep their tolerance. Those of the controller and of charging for the disk went with what they tested |
| The model of doubt | Stricter: it has heartbeats, and must fail if a term is kept with any log |
| `TestAStatusRequestEndsWithItsCaller` | Only its set-up changed, as an unrelated write no longer makes a trace save |
| `keptLogBytes: 1` in scenarios | It keeps them on the copies that they test. Three seeds in five follow the log |
| The store's model, and `FuzzRecords` | As strict: a `Writer`'s reads come from another call, and are still compared |
| The live state's upkeep; the archive's model and its lost bundle; the trace's model; the column's tests | As strict. They wait for a longer default, take more steps, give up retrying sooner, or add cases |

### The archive as a user

Three nodes with 16 KiB segments each had their own mount at the archive's path. Nothing left while those differed, through four restarts, and the status said why. Once it was shared, 41 segments left each node.
With the mount gone everywhere, nothing was written under it, and writes and reads went on, also after a disk was emptied and another node stopped. With a byte altered in every bundle, old history failed with `unavailable`
and the status named them. After each repair the audit had its 6,000 changes unaltered, or a rollback of them completed. S3 was not tried.

## The check of splits, healing and witnesses

Someone who wrote none of it checked splits, healing, the groups' traces, witnesses, the scheduler, the callers' servers and edits in place. Clusters ran on virtual machines with 8 cores, up to three to a machine.
No run of these builds gave a wrong answer. [The suite's runs](runs-faults.md) and [the simulation's](runs-faults.md#the-simulation) have the repeat after the last fix. These came before it:

| Commit | `recant-faults` with | Faults | Changes | Failed |
| --- | --- | --- | --- | --- |
| `11fec44` | `--privileged`, from seed 1100001 | 223 | 2,614,025 | **1100001, 1100002, 1100004** |
| `11fec44` | `--split-into 16` from 1100101, `--archive` from 1100201, and `--restore --split-into 8` from 1100401 | 125 | 2,324,748 | None that started |
| `11fec44` | `--flood 400`, from 1100501 | 16 | 554,522 | **1100503**, and 1100501 for a port |
| `600d714` | `--split-into 16` from 1110101, and `--archive` from 1110201 | 223 | 3,850,348 | None |
| `600d714` | `--flood 400`, from 1110503 | 18 | 1,722,317 | **1110503** |
| `3b39c44` | `--privileged`, from 1120001 | 230 | 2,627,813 | None |
| `e9fe345` | Seeds 1100001 and 1110503 again. The timing differs, so this shows neither fix | 31 | 609,569 | **1110503**, in another way |

The first runs used ports that those machines also give to outgoing connections. So 12 rounds did not start, and one round and one drill could not restart a node.
Of 1,725 seeds of the simulation, 36 ran out of their 20 s, all with moves or splits. Each passed when it was replayed once with 120 s. Replay is not exact.

| Seed | Found | Cause | Outcome |
| --- | --- | --- | --- |
| 1100001 | `bad-clock-serves`: callers got `unavailable: EOF` | An earlier fault had cut a table short under a running node. Pebble passed on a bare `EOF`, which did not count as damage | Fixed: `TestATableThatIsCutShortWhileOpenIsDamage` |
| 1110503 | `overload-spares-edits`, during a power cut | Batches took all the Go client's places for calls with no leader | Fixed: `TestBatchesThatWaitForALeaderLeaveRoomForSingleCalls` |
| 1100002 | `invisible-clean-stop` | One node met a sector that had been spoiled a minute before, and restarted to rebuild, during another's stop | Two faults at once. The suite is unchanged |
| 1100004, 1140004 | `recovers` | A zone with three of five nodes was lost, and the other two restarted | A stated limit, which the suite's draws pass. It is unchanged |
| 1100503, and 1110503 again | `calm-without-faults`, on five nodes under a flood. The first had elections and unknown outcomes; in the second two groups changed term, with no error | Not shown. Another cluster shared the machine during the first, and as the second began | **Open.** Eleven other such rounds passed it, and so did eight on the nodes of `54f3ef5` |

Those eight failed `reads-agree`, with today's client, which reads each record at its own moment from nodes that do not know its second round. That build was never released.

### Changed tests

| Test | Finding |
| --- | --- |
| `TestSearchSendsNoUnrelatedChange` | **Weaker**, for cost only. One neighbour of each hop shares its version where fifty did, and the bound is twice the hops |
| `TestPeoplesPagesKeepUpWhenTheyNeedTheDisk`, `TestMoreSlicesRunWhileTheyWaitForTheDisk`, and those of resting | Gone with their mechanisms. Others show that a waiting turn frees its core, but none holds cold pages to a rate |
| `TestAPageIsClassedByWhatItsListingHasCost` | It allows one batch's length more, as batches now take time in it |
| Those of the store, rollbacks and traces under `-short` | Smaller, so **the race detector sees less**: two of four kinds of crash, and a tenth to a quarter of most sizes and seeds. The plain run has them whole |
| The drill's aim | As strict. A kill still counts only if reverts follow it, and seven tries still fail the drill. From the second try, the victim is slowed before it |
| `.ci/run` | The same packages and flags, side by side, and a build for each platform |
| The suite's `lacking` | As strict with no split. An heir that appears during the wait need only lead or follow |
| The store's model | A read by version may give an heir its sibling's change, which is the stated rule. Other groups are held to the old one |
| `TestAStreamsDroppedRepliesKeepNoMemory` | As strict: both bounds stay, and hanging up must free the memory |
| The edits' precedence; the agenda; the alerts; the trace's models; both moved planted bugs | As strict. The first is on real nodes, for 5 s in place of 60, with a limit of 3 s in place of 4 |

### As a user

On three and five nodes, a minority was frozen 66 times, for up to 1.8 s, while 12 writers patched 4 KB records and 250 Go and HTTP clients read them. Of 658,278 reads, none was stale or torn.

Each of 61 odd or malformed HTTP requests got the same reply on a connection that the quick path had taken as on one that it had not, and 1,500 pipelined ones came back in order. Endless and dripped headers were cut off.
A small body has 10 s on the quick path, and the manual said a minute; it now says both.
The gRPC server answered or refused oversized headers, bad messages, tiny windows, 1,025 calls and 20,000 cancellations, and served others beside a client that left 900 MB unread.
Headers of 40 KB end the connection, not only the call. A silent connection was still open after 70 s; by the code it is closed at 75.

Reading found nothing in the witnesses, the seal, edits in place or the store's side of healing. The trace's rounds, the archive's changes and the scheduler's queue were not read, and the JSON scanner was only fuzzed.
