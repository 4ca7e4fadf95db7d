# Undos and exports yield to jobs

## The problem

Past about 80,000 changes a second, `standard` dropped jobs' work while its undos and its export ran at up to five times their gates. [The scheduler](scheduler.md) holds each class to a reserve of CPU time, but counts only turns.
A log of each class's turns showed how little that is. At the peak all turns together were under a third of a node's time. Deciding a key took 2.3 µs of its class's reserve, and the revert's write, log and three applies took none.
So a reserve of 10% never bound. An export's row took 11 µs in turns, and its encoding and sending nothing.

## Options

| Option | Result |
| --- | --- |
| Smaller reserves | An undo would need about 2%. A key cost three times as much in a late undo, and costs far more when it is cold, so those would miss their gate. Not built |
| Charge an undo's writes to its class | It leaves out the followers, and has the same fault. Not built |
| A fixed number of keys a second | Right for one machine and one rate. Not built |
| **A pace in items for each change written, while jobs are behind** | Below |

The promises are themselves ratios to the rate of changes, so the pace is one too: 0.45 keys and 0.125 rows for a change. Each node goes by the writes that it leads, so nothing is agreed between nodes.
Jobs are behind once some batch has been waiting for half of the time. At the peak that part was 0.5 to 0.9, and not 1, as jobs queue at one node after another.

Traces, plans and lists of conflicts are not paced. Their work does not grow with the keys decided, and the undo's gate includes them.

## What it gains by itself

Full runs of `standard` at 115,000 offered, on six cores of a 32-core AMD EPYC machine that ran nothing else. The host withheld under 0.3 s in each. It was one program with switches, one run a row, and answers were not checked. The undo's pace was then 0.5.

| | Changes a second | Dropped | Undos, s | Export, rows a second | Staff's p99, ms | Servers; drill, µs a change |
| --- | --- | --- | --- | --- | --- | --- |
| No paces | 82,405 | 1,770,000 | Seven, of 1.7 to 7.9 | 30,136 | 21 | 67; 29 |
| **Paces** | 114,044, with every gate | 0 | 5.6, 4.5, 6.4 | 12,931 | 19 | 46; 23 |
| No paces, with an early form of [idle-cores](idle-cores.md) | 82,793 | 1,714,500 | Seven, of 1.7 to 6.8 | 30,993 | 19 | 68; 28 |
| Paces, with that | 108,432 | 173,000 | 5.9, 4.9, 7.1 | 12,864 | 25 | 50; 25 |

**No work became cheaper.** The drill repeats its undo until a quarter of the run is filled, so slower undos are also fewer, and the export reads less than half as much. An undo at the peak takes nearly three times as long.

## Wrong guesses

- **That half a second of saved pace would do for an export.** It got 0.098 rows for a change, not 0.125, and missed its gate. A node saw no page for up to a second at a time, and lost that part. With five seconds it gets 0.11 to 0.12.
- **That an undo's least pace could be 4,000 keys a second for a core.** With cold data that is more than half the writes, and jobs nearly stopped. It is 2,000.
- **That the pace should follow the writes closely.** A late undo's trace halves them for two seconds. At 150,000 a second a fifth undo then fell just under its gate. The pace now goes by the higher of a short and a long average, and is 0.45.
  That was not timed by itself, and a fifth undo still has no margin: see the last row below.

## Past the peak

The same kind of machine, with the round's other work up to `d3ba063`. One run a row, unchecked. The short runs lasted 20 to 42 s, with 500,000 records and 100,000 bad changes.

| Run | Changes a second | Staff's p99, ms | Undos, and the slowest against the rate | Servers; drill, µs | Withheld, s |
| --- | --- | --- | --- | --- | --- |
| Short, `--peak` | 141,818 | 21 | 5; 0.43 | 39; 21 | 0.1 |
| Short, 280,000 offered | 112,434 | 24 | 3; 0.38 | 49; 35 | 0.1 |
| That, from 256 sessions | 111,096 | 24 | 5; 0.27, which misses | 51; 39 | 0.4 |
| Full, 135,000 offered | 117,146 | 19 | 3; 0.40 | 47; 27 | 1.1 |
| Full, 150,000 offered | 103,352 | 40 | 3; 0.38 | 54; 31 | 3.9 |
| The same | 125,837 | 26 | 5; 0.33 | 44; 24 | 0.2 |

At twice the peak the staff's gates hold, and **79% of the peak is carried, where the aim was 90%.** The offer doubles the staff too. They are never refused, and each of their changes is eleven single calls.
That is probably the whole loss, though it was not measured apart.

What limits the rate next is the first two seconds of each late undo. Its trace reads all history since the first target, and jobs fall to under a third of their rate.

## The scrub

It has no pace. At the peak it got 8 to 16 ms a second on a node of two cores, which is its reserve of 0.5%. So it neither stops nor takes more. It later got [a deadline](bugs/scrub-falls-behind.md).
