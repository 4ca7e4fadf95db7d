# Failures at the peak

## Problem

On real machines a killed process cost the staff 520 ms, a silent machine stalled its groups for 900 ms and again at its return, and a slow node kept leading.
Each was reproduced in the simulation first (`peak_test.go`), except the kill, which was quick there. That was the clue: its cause was in the kernel.

## Each change, in the simulation

The longest wait of a save, with one every 10 ms. Changes that share a row were not measured apart.

| Case | Before | After | What changed |
| --- | --- | --- | --- |
| Killed | 13 to 25 ms | 5 ms | The first in turn campaigns at once, not at a tick. A pre-vote that came too early is answered on suspicion |
| Silent | 880 to 930 ms | 260 to 310 ms | Each link learns its own patience, and the client takes the word of the node's peers |
| Silent, for a forwarded call | 1,008 ms | 349 ms | The call ends once the node is silent and has been replaced |
| Back after a reboot | 130 to 180 ms | 8 ms | It keeps the leader's term, and does not name itself first in the routes |
| A healthy group beside a stalled one | 2,086 ms | 8 ms | The routes say which groups have no leader, and their calls share no request |

**A kill.** Linux frees a process's memory before it closes its sockets. `quickexit.BenchmarkKill` gives 304 ms for a gigabyte, and 0.7 ms once a second process shares
the memory. A shorter patience could not get near that. The price is 50 lines of assembly, for x86-64 only, and a second line in `ps`. The out-of-memory killer ends both processes, so that case should count as silence.

**That helper was then removed;** it is in `2f83197`. The system is to be written in Go, and this was a raw `clone` in assembly that ran beside Go's runtime on one architecture. It also doubled each node
in every tool that counts processes or memory by command line. The two rows for a kill in the first table from real machines were measured with it. Huge pages have taken its place, as [below](#the-second-round).

**Keeping the term.** [incarnations.md](incarnations.md) gave this up because Raft cannot reset a follower's progress. But after a mere reboot the progress is true, so the leader's answer names it
and the replica checks it. The model gained heartbeats for this. It passed 15,000 seeds for each size, and with the check off it fails at seed 11.

## On real machines

Six 4-core virtual machines at 30,000 changes a second, with the release on six more at the same time, and each fault twice. The busiest were over 90% busy, and all were noisy: in the median second the
staff's p99 was 186 ms on the release and 114 now. "Longest call" is a bystander's, of 600 a second; with no fault it reached 290 ms. No answer was wrong, and no work was dropped.

| | The release | Now |
| --- | --- | --- |
| Killed: longest call | 403; 410 ms | 53; 73 ms |
| Killed: staff's p99 in that second (and the one before) | 539 (139); 590 (318) ms | 168 (160); 114 (192) ms |
| Silent: longest call | 1,011; 993 ms | 319; 262 ms |
| Back after a power loss: longest call | 1,201; 895 ms | 152; 241 ms |
| The same: staff's worst second of 14 | 1,488; 1,172 ms | 345; 465 ms |
| Packets 20 ms late, once | It kept leading | Handed over in 1.5 s |
| Disk capped at 200 operations a second, once, at 15,000 a second | It kept leading | Handed over in 2.9 s |
| Away for 20 s | Six copies | None. Caught up 6 s after its start |
| From start to `serving`, after a kill | 0.3; 1.0 s, with the replay to come | 1.2; 1.2 s, replay included |
| The same after a power loss | 1.9; 2.4 s | 0.5; 2.8 s |
| Three nodes become six, at 15,000 a second: staff's worst second, and the median one before | 373; 238 ms | 154; 103 ms |

Three more machines ran at 15,000 a second for 15 minutes with no fault, and had no election, besides two groups going back at the start, after the load. The six had none outside the faults and the first load.

## Leaders that moved with no fault

The first full runs of `large` logged 376 handovers to a "much quicker" node. We logged each node's figures twice a second on three machines under that load. A busy leader's longest sync in 100 ms
reached quartiles of 14 and 19 ms for seconds at a time, and a less loaded node's were 2 to 4. So once one node had given up its groups, it looked much quicker than those that took them. That run itself had no handover,
so the cause is inferred and was not reproduced.

Two things changed, and were not measured apart. A sync now counts by its length, so one slow sync among fifty moves the sample little, and a rationed disk's waits still fill it. And a node that logs over 1 MB a second
must be much slower for 2.75 s on end. In the simulation, three spells of 2.5 s then bring no election, and a lasting fault a handover within 5 s. The rationed disk was not tried again on a real machine.

## What failed

- **One quartile.** Comparing lower quartiles handed groups round on a network with 150 ms of jitter, up to 13 times in 90 s. A node's quick quarter is now compared with the other's slow one.
- **The last sync before each hello** missed the capped disk, which makes many quick syncs and then waits. The longest is now the sample.
- **A load at full speed** made each leader in turn look slow, until one node led everything and the load took 19 s for 11. Nothing is now handed over for slowness above 50 MB of log a second. The load then took 11.1 s.
- **Five replicas** left doubt before the leader had answered, and so still caused an election. They now wait two rounds for it.

## The second round

[The record of runs](runs-main-job.md#failures) has the final table. The runs here were on three such machines.

**A kill, with no helper.** A busy node's 2.1 GB was 0.6 of caches on huge pages, 1.1 of Go's heap and 0.26 of the table of heads. The times are from the signal until the last thread had gone.

| Huge pages for | Small pages left | Gone after, ms | Longest call, ms |
| --- | --- | --- | --- |
| The caches' rings only | 1.5 GB | 342; 348 | 286; 270 |
| The heap too | 0.4 GB | 114; 121; 108; 71; 106; 95 | 79 to 227, with a slow link among the three |
| The hash tables too | 0.1 GB | 57; 50; 50; 48 | 62 to 69 |

Go maps its heap piece by piece, which drops any advice given beforehand. So the node grows the heap once, by arrays that it never touches, advises those and frees them. The first try used one array of 4 GiB.
It worked, but Go's source shows that it clears a whole array if any page of it was ever used, so there are now pieces of 16 MiB. Considered and not built: two threads with file tables of their own, each holding a socket
to every peer, since only the last thread frees the memory. That needs no huge pages, but doubles the connections and does nothing for clients.

In one pair of runs of `standard`, offered 70,000 a second on a busy host, the staff's p99 in the worst 10 s was 69 ms with the heap on huge pages and 26 without, at 88 and 90 µs a change.
`600d714` then held a busy node's heap at one size. Neither that pair nor the manual's table of failures was repeated after it.

**The return.** Goroutines were sampled four times a second through a reboot. The guess of a cold page cache was mostly wrong: after the node took its groups back, few callers were seen waiting for the disk, and most for a majority.
The slow seconds came before it led anything, while two nodes did the work of three, every commit needed both, and one had a link of 450 Mbit/s. Reading a group's values before asking for it was built all the same, since it also brings the groups back one at a time.
In one run each, with two reboots, at 8,000 a second:

| | Before | With values read first |
| --- | --- | --- |
| Staff's p99 in the second of a handover and the next, at worst, ms | 102; 59 | 52; 40 |
| The same in the run's median second | 41 | 29 |
| From serving until it leads all its groups, s | 3; 4 | 7; 7 |

So the gain is within the noise of these machines, whose host may cache their disks. It was not measured with data larger than memory, where only a part of the values fits.

**A forwarded call on a node with no link to the leader** took the second that its pings need. The node now asks the group's other replicas, but only while no call to that leader has ended for 20 ms. In the simulation it takes 327 ms.

**Batches beside a stalled group.** A new test showed that batches for healthy groups did not wait: 17 ms at most, among others that were stalled. What did wait was the healthy part of one long batch, since a node sent all its groups their transactions in step.
Each part of over 256 writes now goes at its own pace.

**A node's return on one machine** was measured earlier, at `23348c6`, with `--profile standard --faults kill --rate 60000` on nine cores. Encoding large appends in the link, and touching the caches before leading, took the staff's p99 in the worst 10 s after it
from 51, 163 and 65 ms to 23, 17 and 24, and the time until it led from about 3 s to 16. The second of the kill had a p99 of 508 to 590 ms either way.

## What is left

- Doubling a cluster now splits its groups, and each split stalls its callers for 150 to 230 ms. That misses the target by far, where the moves alone nearly meet it.
- One reboot of four, on three nodes, had a second with a p99 of 412 ms. It came after the handovers, and was not traced. Seconds with no fault reached 282.
- A job's batch still gets its reply only when its slowest group has answered. A part that its leader takes in smaller transactions, for its large records, still goes in step with the other short parts.
- A steady link's 175 ms follows from hellos 100 ms apart. Going lower needs more of them, which an idle node pays for.
