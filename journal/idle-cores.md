# Idle cores at the peak

## The problem

With jobs running flat out, three nodes left 0.5 to 1.35 of their six cores idle. There were two causes.

1. **Threads waited beside idle cores.** Linux woke one behind another and left it there. How often depended on the machine, and on the hour. It was worst while the machine's other cores were busy.
   Our guess is that Linux then cuts short its search for an idle core. We changed no kernel setting, so that is unproven.
2. **Nodes waited for each other.** A batch is answered when its slowest node has done its part, and jobs have a fixed number in flight. So they all queue at whichever node is slow for a moment, and the others run dry.
   Each node had batches waiting for only about 70% of the time.

## Seats

| Option | Idle cores | Verdict |
| --- | --- | --- |
| Threads are free | 0.74 | |
| No reading of the thread's clock in turns; that, with the kernel's usual time slice | 0.75; 0.75 | The call was where threads were switched, not why |
| Each node is given two cores, and binds the last two threads that ran | 0.56 | Somebody must hand the cores out, and a thread is stuck if another program comes |
| The same, by Go processor | 0.64 | |
| A thread hops to its core and is freed again | 0.60 | Never stuck, but it too must be told its core |
| **A processor keeps the core that it is on, and leaves if it waits there** | 0.61 | It needs no setting |

Those are medians of four phases each, in a quiet hour in which no variant's rate stood out of the noise. With the last, three nodes were on six different cores at the end of each phase that we looked at.
Go passes a processor to another thread about 150 times a second on a node, so the seat follows the processor. A seated thread waits for about 5% of the time, and one that shares a core for half. It leaves at 25%.

A new thread inherits its maker's cores, so every review frees those without a seat. Tools take a process's cores from its first thread, so that one does no work and is never bound.
At first only a busy node followed a change of that thread's cores. One that `taskset -p` had confined to one core never counted as busy again, and so stayed there. Now every review follows them.

## Lulls

Followers' applying was 12% of a node's time, and checkpoints and compactions 6%. None of it is urgent, but it ran when it came. Now it waits until no batch does.

- An applier waits for 20 ms at most, and then lets people go first between entries. At first auditors waited for it: a first page's p99 went from 26 ms to 52. So a reader or the Raft loop now ends the wait.
- A table's writer used to sleep for four times as long as it had worked. While jobs are behind, a lull now ends that rest, and what is left of it is taken later. So it is never slower than before.

| Also tried | Result |
| --- | --- |
| A third Go processor, to borrow a neighbour's idle core | Idle fell from 1.19 to 0.80, and the staff's p99 rose from 24 ms to 39 |
| Two turns at each idle moment | 1.18 |
| Appliers wait for 40 ms | Nothing more |
| Appliers wait for lulls, and do not let people go first | The staff's median was 7.2 ms against 5.9 |
| Traces' and exports' spare time counts against their reserves | 0.58 against 0.58 |
| That, with 5% in place of 20% for traces | 0.52. It would slow every undo |

[idle-cores.patch](idle-cores.patch) has these variants and the harness.

## What each gains by itself

Jobs in a closed loop, staff at 5%, audits, an export and no undo, on 400,000 or 500,000 records. Variants took turns every 3 s, and answers were not checked. The host withheld under 1% throughout.

| Machine | Variant | Idle cores | Rate against the first row: median, and range | Staff's median; p99, ms | The drill, µs a change |
| --- | --- | --- | --- | --- | --- |
| Intel, Linux 7.3, with its other 22 cores saturated. Seven rounds | Neither | 1.35 | | 6.3; 22 | 21 |
| | Seats | 0.87 | 1.13 (0.95 to 1.19) | 7.0; 25 | 20 |
| | Lulls | 1.19 | 1.03 (0.91 to 1.40) | 6.8; 24 | 20 |
| | **Both** | 0.63 | 1.18 (1.01 to 1.43) | 6.3; 22 | 20 |
| AMD, Linux 6.18, otherwise idle. Five rounds, with an early form of lulls | Neither | 0.49 | 142,000 a second (130 to 149) | 6.6; 19 | 22 |
| | Seats | 0.48 | 129,000 (118 to 138) | 6.8; 20 | 23 |
| | Both | 0.28 | 145,000 (124 to 155) | 6.3; 19 | 23 |

Two more rounds on the first machine are left out of the ratios, as nothing was saved in them under any variant, probably because the shared disk was full.
In three other runs there, seats alone took the idle cores from 0.74 to 0.61, from 1.19 to 0.70, and from 0.69 to 0.75. **So seats pay only where the kernel places threads badly.**
Beside two busy loops on the nodes' cores, one of them bound, eleven phases each gave medians of 127,000 a second with seats and 129,000 without, and the same waits.
On six cores that compilers and other clusters also used, twelve phases each gave medians of 57,000 a second with seats and 64,000 without, in ranges of 0 to 82,000 and 5,000 to 81,000.

## What is left

- Go's scheduler was 2.1% of a profile at 100,000 a second, the dispatcher 1.0%, and the collector's marking and sweeping 1.0%. That is about 2 µs a change, so they were left alone.
- With no idle time at all, the peak would be 5 to 12% higher. The rest of the way to the roofline of 11 µs, from about 37, is work.
- A real-time program that takes a seated thread's core holds that thread up until a review frees it, within 160 ms. If the collector stops the process meanwhile, the review waits too.
- Seats have not been timed on separate machines, on nodes of more than two cores, or under a quota.
