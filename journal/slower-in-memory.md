# Did the work for many machines slow three nodes?

`f32a6e71` and `47bb68ea` took turns, three times each. Between them lie hedged reads, early probes, longer beats, shares of leaders, shedding, guards and the standby.
Both drills ran side by side, on six cores each and one disk, so neither build held every gate. Every answer was checked, and none was wrong.

| | Before | After |
| --- | --- | --- |
| `standard` at 110,000: thousands of changes a second | 101.7; 109.8; 110.8 | 106.3; 100.0; 100.4 |
| Dropped, thousands | 479; 0; 0 | 236; 376; 500 |
| µs a change, in the servers | 54.6; 49.4; 49.1 | 52.8; 55.7; 54.7 |
| In the drill | 28.4; 25.2; 26.5 | 29.1; 31.4; 31.1 |
| Saves' p99, ms | 21; 27; 37 | 22; 23; 318 |
| `desk` at 3,000, through gRPC: saves' p99, ms | 43; 37; 54 | 59; 127; 348 |
| Reads' p99, ms | 14; 12; 16 | 16; 23; 18 |

**It looks worse, and no change is singled out.** The drill's own CPU rose more than the servers', which points to a slower host or to the Go client. An early form of [hedged reads](reads-without-the-leader.md) also lowered the peak.
Each of those changes should be timed by itself, with one drill on the machine.

## Against 0.4.0

Three turns each, with these three side by side. No answer was wrong. One of 0.4.0's runs of `zone-kill` was cut short.

| | 0.4.0 | `47bb68ea` |
| --- | --- | --- |
| `standard`, 130,000 offered: thousands carried | 94; 95; 75 | 100; 98; 106 |
| `weather.py noisy2`: saves' p99, ms | 53; 39; 39 | **157; 75; 117** |
| Reads' p99, ms | 29; 26; 28 | 30; 21; 34 |
| `zone-kill`: saves' p99 in the worst second of the outage, ms | 51; 77 | **291; 309; 291** |
| Dropped, thousands | 156; 1,070 | 161; 173; 188 |

**Saves were slower in every run.** We guessed at the [longer wait for a stalled leader](shares-of-leaders.md), and at [telling fewer losers of a race](shedding.md). Both were wrong.
The loss of rate did not repeat with one drill on the machine: 128, 100 and 102 thousand after, against 100, 90 and 106 before. `desk` at 3,000 was too near a busy machine's limit to tell any builds apart, and is not explained.

## The cause

Of the slowest hundredth of saves in an outage, 74 to 91% were late because the ten reads before them were. [Strain](beats-under-strain.md) made those take 50 ms of the 100, and stalls took the rest. Switching off the client's crowding or the longer beats left the stalls.

Go's execution trace showed them. After an undo, every earlier rollback saves about 3,500 loose rows in each group, all at once. Each replica applies those and [follows them for marks](kept-marks.md), outside the turns.
That work stopped yielding whenever any read on the node waited for a follower, as [hedges](reads-without-the-leader.md) do. So the slower a node was, the less it yielded, for 300 ms at a time.

## Each change

Six nodes of one core, 26,000 changes a second, a zone killed. The machine was busy, answers were unchecked, and there are **only one to three runs of each**.

| | Saves' p99 in the worst second, ms |
| --- | --- |
| Before | 236; 284 |
| That work always yields, and a group has 1,024 rows in flight | 87; 67; 52; 83 |
| Without the first | 128, and 3,086 in a run that began disturbed |
| Without the second | 201; 139 |

| Change | By itself | State |
| --- | --- | --- |
| A person's probe leaves at half a strained beat | Ten reads' median: 36 ms, against 47 to 54 | Kept |
| A reserve of 15% for jobs | On nine nodes, 3,500; 0; 0 dropped, against 67,000; 0; 0. The slowest undo fell to 0.18 to 0.33 of the rate, from 0.28 to 0.44 | Left out |
| Of 10% | Jobs were at most 0.3 s late in the outage, against 0.6 to 0.8. First pages waited longer in the scheduler's test | Kept only under strain, a form that was not timed by itself |
| Rollbacks at rest have a class of their own | On a quiet machine, the outage's worst second: 47; 54; 51, against 61; 77; 62 | [A patch](slower-in-memory.patch). The simulation has not run it, and the delay of late marks was not measured |
| A returning node's log is charged for its sending. The part from memory takes no turn at all | No gain showed | In that patch |

## Nine nodes

A quiet machine, three clusters side by side, every answer checked and none wrong. **"After" includes the patch.** One of 0.4.0's three turns ran out of time.

| | 0.4.0 | After | Aim |
| --- | --- | --- | --- |
| `noisy2`: reads' p99, ms | 26; 27 | 13; 14; 13 | 20 |
| Saves' p99, and the echo's | 35, 14; 42, 12 | **37, 20; 37, 18**; 30, 16 | 15 over |
| `zone-kill` for 60 s: saves' worst second in the outage | 105; 152 | 47; 41; 49 | |
| After the return | 94; 141 | 61; 53; 55 | 100 |
| Dropped | 65,000; 67,500 | 0; **46,000**; 0 | 0 |
| The undo's gate held | no; no | yes; **no; no** | |
| `grow`: saves' p99 | 433; 608 | 127; **152; 253** | 150 |
| `standard` flat out, thousands a second | 102; 119 | 91; 105; 110 | |
| Its saves' p99 | 32; 29 | **45; 59; 40** | |

Work is dropped after the return, never at the kill, when a late undo meets the catching up on nodes that are 95% busy. `grow` has one bad second late on, which was not traced.
On a host that withheld CPU, a build with only the first two changes and a larger reserve still had worst seconds of 130 to 390 ms.
