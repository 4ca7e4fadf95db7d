# Nine machines again

**The questions.** Local nodes share one disk, and their packets cost little. So only separate machines can tell these.

1. With [room for reads](room-for-reads.md) and [cheaper new leaders](new-leaders.md), what do nine machines sustain for two minutes, checked, against 0.4.0?
2. Do the client's holds, or the bound on reads in flight, still leave a core idle?
3. What is carried with a zone cut off for 60 s, and what do people see?

Three sets of machines ran side by side, with [the same sizes and command](cold-on-nine-machines.md) as before. The worst of the hosts were left out first. That took about 95 core-hours.
The tunnels took most of a core on each server. Earlier runs probably kept their data on a loop device, as the first three here did, which cost about a quarter of a core more. The rest used the disk itself.

## Healthy

**120,000 a second with nothing dropped was not reached.** The highest rate that was tried and dropped nothing is 77,000. Each row is one run of about two minutes, and a letter is one set. Only the rows that say so were checked, and those had no wrong answer.

| Set | Build | Offered | Carried | µs | KB sent; written | Reads | Saves' p99 in the median 10 s; the worst, ms | Cores withheld from the worst server |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| A, loop | `3c1526c4`, **checked** | 120,000 | 98,300 | 165 | 4.9; 3.1 | 1.76 | 165; 1,040 | 1.7 |
| B, loop | The same, with switches | 150,000 | 111,300 | 152 | 5.0; 3.3 | 1.78 | 149; 632 | 0.5 |
| C, loop | 0.4.0 | 120,000 | 69,700 | 238 | 9.0; 5.8 | 1.83 | 162; 282 | 0.4 |
| B | `3c1526c4`, with switches | 150,000 | 126,900 | 154 | 4.9; 3.4 | 1.70 | 130; 1,871 | 0.4 |
| B | `ad42edb7` | 120,000 | 103,600 | 180 | 4.9; 3.3 | 1.72 | 125; 498 | 1.3 |
| B | `e2709f36`, with a switch | 140,000 | 123,600 | 158 | 4.8; 3.3 | 1.73 | 159; 377 | 0.2 |
| B | 0.4.0 | 120,000 | 94,500 | 202 | 8.2; 6.2 | 1.59 | 175; 596 | 0.5 |
| B | About `e2709f36` | 120,000 | 110,900 | 175 | 4.8; 3.4 | 1.65 | 110; 870 | 0.4 |
| C | `ad42edb7`, **checked** | 120,000 | 95,300 | 199 | 5.0; 3.5 | 1.80 | 111; 148 | 0.3 |
| C | About `e2709f36` | 77,000 | **77,500, none dropped** | 230 | 4.8; 3.4 | 1.76 | 86; 118 | 0.7 |
| C | 0.4.0 | 120,000 | 77,500 | 248 | 8.7; 6.3 | 1.69 | 264; 1,430 | 0.7 |

No run held the staff's gates. A client's bare round trip had a p99 of 11 to 36 ms, so none had the quiet that those need. Stored bytes were 308 and 280 a change in the checked runs, against the gate's 300.
Why B carried more when it was offered more is not known. Its hosts' speed changed within minutes.

## Switches

They took turns every 6 s on B, for four or five phases each.

| Switch | Thousands a second: off; on | Verdict |
| --- | --- | --- |
| The client sends jobs' gathered parts once they pass 64 items, whatever its window | 114; 118. 117; 99, with a stall. 123; 132. 121; 129 | Kept, on three pairs of four. It has not run among more nodes |
| Four times as many reads in flight | 114; 117. 118; 99 | Nothing. A read takes only 0.25 to 0.4 ms there |
| No [seats](idle-cores.md) | 123; 121. 132; 129 | Nothing |
| No probes at half a beat. We had blamed those for `ad42edb7`'s rate, as it sent a quarter more packets | 121; 115. 132; 131 | A wrong guess |

**A server still uses only about three cores of four.** Of the fourth, 0.5 to 0.8 is idle, and the rest is withheld or waits for the disk. One dump of goroutines had 57 batches waiting for a turn and none running, so the dispatcher is the next suspect.

## A zone is cut off for 60 s

| | A, 120,000 offered, **checked** | C, 55,000 offered |
| --- | --- | --- |
| Carried before; in the cut; in the 20 to 30 s after | 110,400; 55,400; 58,000 | 55,200; 53,800; 38,800 |
| Dropped in the cut; after it | 3.7 million; 2.0 million | 33,500; 163,500 |
| Saves' p99 in the cut's worst 10 s, but for its first second, ms | 1,660 | 212 |
| In the worst second after the return | 446 | 170 |
| Cores withheld from the worst server | 2.3 | 0.7, and 1.5 at the return |

So the cut leaves half of the rate, where 58% is wanted. **The return costs jobs more than the cut does:** in both runs they nearly stopped for 3 s, and were slow for 15 to 20. That was not traced.
