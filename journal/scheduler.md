# One scheduler

A node must put people first, leave no core idle while work waits, and spend little on deciding either. The comment of package `budget` has the result in a paragraph.
[main-job](main-job.md#6-resting) and [overload](overload.md) have the release's mechanisms, which it replaces.

## The problem

The release let the kernel put people first. It ran four more Go processors than cores, and batches and slices yielded their core, measured the wait and rested. That had two costs.
With a processor always idle, Go woke a thread for each goroutine that became runnable. And rests left cores idle. With one spare processor the same code carried a quarter more, but people
then queued behind batches inside Go, for 160 ms ([request-path](request-path.md#what-would-gain-more)).

## The design

A Go processor looks for work in its own queue, the shared queue, the network, and other processors' queues, in that order. `runtime.Gosched` joins the second, so a job that yields still goes ahead
of every request that is in a socket. A goroutine that waits for an eventfd that it has just written comes back only at the third step, together with those requests. That is an idle priority, for 2.4 µs.

Only the head of the queue waits so, and it starts one turn each time. A turn that blocks leaves its processor idle, which starts the next. So nothing has to count slots or detect disk waits.

| Was | Is |
| --- | --- |
| Two queues, one for batches by turns and one for slices by CPU time | One, by CPU time. Jobs behind one delegate share its writes' time evenly |
| Two averages of the wait for a core, three rules for rests, and `sched_yield` | One signal: a processor has nothing else to do |
| Slots, three times as many while slices read the disk, and slots on loan | A bound of nine turns under way for each class and core |
| Cores plus four Go processors | One for each core, and at least two |
| A sync kept its processor | A thread with no processor makes it |
| Batches could use up a quota | They are held to it, with a reserve of 5% as their floor |

Event loops that own their groups, as in the prototype, were not built. After this change Go's scheduler and the idle wait were 3.5 µs of a change's 72, and the log, links and loop about 10.

## Each step

Three nodes shared six reserved cores of a 32-core virtual machine whose other cores were saturated, at a load of 45 to 110. **Its speed varied by 1.7 times between runs**, so compare only within
a block. There, the variants took turns each second or two of one run of `standard --peak` with 200,000 records. Answers were not checked. The p99 is the median of each second's, for staff saves.
Staff come in bursts in a peak run, so it is higher than at a fixed rate.

| Block | Variant | Changes/s | µs a change | Idle | p99, ms |
| --- | --- | --- | --- | --- | --- |
| 1, on the old queues | As it was | 42,720 | 123 | 10% | 31 |
| | No spare processors | 43,053 | 112 | 17% | 181 |
| | And the idle wait, with no rests | 54,284 | 89 | 17% | 65 |
| | That, with one spare processor | 68,575 | 80 | 7% | 82 |
| | And `sched_yield` too | 58,741 | 92 | 7% | 74 |
| 2, one queue, one spare processor | Syncs hand their processor on | 49,617 | 109 | 8% | 46 |
| | Syncs keep it | 45,728 | 116 | 9% | 60 |
| | They hand it on, with 4 ms beats | 47,556 | 112 | 8% | 52 |
| | That, and the idle wait never steals | 46,403 | 114 | 8% | 82 |
| 3, no spare processor | Syncs hand their processor on | 42,999 | 120 | 12% | 30 |
| | **A helper thread makes them** | 43,307 | 125 | 9% | 24 |
| 4, with helpers | **No spare processor** | 68,922 | 76 | 13% | 23 |
| | One | 76,740 | 72 | 7% | 35 |
| 5, the same on later code | **No spare processor** | 61,557 | 85 | 13% | 37 |
| | One | 52,598 | 106 | 6% | 72 |

- **A spare processor** lets the busiest node borrow a neighbour's core, which only a shared machine allows, and always lengthened the tail.
- **Stealing.** A processor that always finds a turn never looks in the other's queue, where goroutines and timers then wait behind any long step. So the idle wait also sleeps on a timerfd for 10 µs.
  Doing that whenever anything was runnable took 3% of the profile, so it is done once a millisecond at most.
- **Handing the processor on** was `entersyscallblock`, the call and `exitsyscall`. Traces showed processors idle for over a millisecond at a time, which we take for the woken thread waiting for a core.
- **Syncs that keep their processor** lost it in only 168 cases of 1,275, as Go's monitor sleeps for up to 10 ms on a busy process.
- The losers were switches in a working tree, and were not committed.

## Against the code before it

Alternate runs of 10 to 12 s, one figure a run, with 40,000 to 100,000 records. "Before" is 54f3ef5. "After" also has that day's work on the transports, the trace and the store.

| Run | | Changes/s | µs a change | Staff p99, ms | Also |
| --- | --- | --- | --- | --- | --- |
| Peak, before exports were bounded | Before | 45,054; 47,835 | 123; 116 | 55; 64 | Export 14,600 rows/s |
| | After | 48,134; 49,477 | 108; 102 | 55; 65 | 29,000 |
| 45,000 offered | Before | 42,440 | 127 | 56 | Median 10.5 ms; export 15,500 |
| | After, exports unbounded | 43,628 | 124 | 56 | 9.8; 39,600 |
| | **After** | 44,413; 42,769 | 111; 112 | 51; 43 | 7.0, 6.5; 17,700, 18,900 |
| 15,000 offered, no export | Before | 13,939 | 305 | 19 | |
| | After, a helper for every sync | 15,735 | 232 | 112 | |
| | **After**, none while a processor is idle | 15,648; 14,651 | 235; 249 | 22; 25 | No gain that this could show |
| 22,000 offered, 300 first pages a second | Before | 20,253 | 263 | 39 | Pages' p99 59 ms |
| | After | 19,686 | 238 | 33 | 67 ms |
| 100,000 offered, twice the peak | Before | 17,115 | 281 | 13,553 | |
| | After | 52,585 | 103 | 58 | |
| Peak, one node with a quota of 1.5 of its two cores | Before | 24,759; 27,753 | 61; 54 | 61; 55 | Stopped in 136 of 161 periods; 140 of 162 |
| | After | 24,924; 31,910 | 56; 43 | 25; 25 | 47 of 170; 29 of 160 |

## Huge pages and the tail

With one processor a core, a thread that is in a page fault holds half of a small node. In full-size runs at 65,000 offered, on the busy machine, the seconds with a long tail were those in which Go's heap
touched new huge pages, mostly as an undo grew it. One run each:

| The heap | Staff p99 in the worst 10 s, ms | In the median second | Huge faults |
| --- | --- | --- | --- |
| All on huge pages | 92 | 28 | Up to 1.8 cores in one second |
| On small pages | 366, from eight seconds of slow saves beside idle cores | 20 | The caches' only |
| Huge, and held at one size | 35 | | 0.6% of the time |
| That, with only the first 1 GiB huge | 41, while the host withheld 4% | 30 | |
| Small, and held at one size | 39 | 21 | |
| **Held at one size, with the first 768 MiB huge** | 31 | 24 | None in 43 s |

The last keeps most of the quick end of a killed process ([failover](failover.md#the-second-round)), which was not timed again with it. In the eight slow seconds reads were unaffected, so we take them for slow syncs
on a disk that builds shared. That is not proven, and they did not recur.

An undo's writes take the batches' turns, and its followers' work is not charged. So it costs about five times its class's charge, and jobs fell to half their rate or less while it ran. Its reserve went from 16% to 10%,
at which the first two undos took as long as before: 3.6 and 3.3 s, against 3.6 and 3.6. To slow it in `standard` would take under 6%, which was not tried, as sparse and cold targets cost more.

## Wrong guesses

- **That an export may have every idle moment.** Much of its cost is outside its turns: encoding, decoding and merging, in steps of milliseconds at people's priority, and much of it on the node that
  was called, which may be the busiest. On a quiet machine it ran at 38,000 to 52,000 rows a second while jobs were dropped. So beside traffic it now goes beyond its reserve only under 60% of the cores.
  That leaves cores idle while an export waits. Doing those steps in turns would be the cure.
- **That a thread's clock gives a turn's cost.** A turn that waits for the disk may come back on the same thread, which has run others meanwhile. Such a turn is now charged 500 µs at most.
- **That a smaller reserve for exports would go to jobs.** At 3% in place of 4.5%, an export fell from about 19,000 rows a second to 12,000, and the peak was 68,569 and 68,227 against 67,171 and 68,348.
- **That 4 ms beats would pay once the tail was short.** Block 2 shows no gain.

## Classes

These parts are older, and stay.

| Seen | Cause | Cure |
| --- | --- | --- |
| With a third of the cores idle, an export ran at its reserve | The spare time was the state of a controller, which settled where one period in twenty was pressed | No state |
| A record's history, with the default page of 1,000 rows, waited with the exports | The class followed the page's limit | The class follows what the listing has cost the node. First pages' p99 went from 138 ms to 24 and 35, at 150 a second on one node |
| One person's export delayed all the others behind an application | The account was the token's subject | An account for each person within it |
| Five exporters outweighed a rollback | Weights on each caller's account | The classes' order |

Two other ways to class by cost were dropped on paper. By each call's cost, an export over 512 groups is all small calls. By each caller's, a busy auditors' application is an export.

## What is left

- Any long step outside a turn holds one of only as many processors as there are cores: a page's encoding, the collector, a first touch of memory.
- With three nodes on shared cores, the busiest cannot borrow from the others, and 8 to 16% of the cores is idle at the peak.
- Single seconds still have saves of 50 to 100 ms while reads stay quick. Syncs on a shared disk are suspected, and were not timed.
- Batches' reads carry no actor, so jobs behind one delegate share their reads' time first come, first served.
- At a low rate the fixed cost of beats and wake-ups is most of a change's. It fell by about a fifth, where the aim was half.
- A quota is compared with the process's own CPU time, so several nodes in one container are not held to it.
- `cpu` rests on the order in which Go's scheduler looks for work, and links to one function of its runtime. Its tests check both.
