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

**Saves were slower in every run.** Untested guesses are the [longer wait for a stalled leader](shares-of-leaders.md), and [telling fewer losers of a race](shedding.md).
