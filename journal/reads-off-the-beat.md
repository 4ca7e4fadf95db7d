# Reads off the beat

## The problem

On a busy node a person's read waited for the next beat and then for a probe. Its median was 3.1 ms on loopback, of which 0.02 was reading. The floor with no clock is one round trip, about 0.5 ms here.

## Options

Nine nodes of one core, each frozen for 2% of the time, at 40,000 changes a second. Three runs of 20 s each on a quiet machine, two clusters side by side, with answers unchecked.
All but the first have [hedges](reads-without-the-leader.md). [The patch](reads-off-the-beat.patch) has a switch for each in `RECANT_TRY`, the lease included. It applies after [the other](probe-a-majority.patch).

| | Reads' median, ms | Their p99 in the worst 10 s | Saves' | Cores in use, % |
| --- | --- | --- | --- | --- |
| As it was | 3.1 to 3.3 | 33; 27; 31 | 53; 39; 43 | 73 to 80 |
| Hedges alone | 3.1 to 3.4 | 28; 24; 21 | 101; 131; 73 | 75 to 81 |
| A witness for every shared request | 0.7 to 0.8 | 12; 11; 12 | 45; 45; 55 | 86 to 87 |
| A lease of 60 ms, which is unsafe | 0.5 | 9; 9; 8 | 39; 40; 40 | 82 to 86 |
| **Probes at once, while there is time to spare** | 1.8 to 2.1 | 18; 15; 27 | 50; 40; 112 | 85 to 86 |
| The same, with no crowding and wider windows in the client | 1.6 to 1.8 | 13; 11; 13 | 37; 37; 42 | 85 to 86 |
| And saves at once too | 1.8 to 1.9 | 15; 13; 15 | 40; 46; 55 | 85 to 86 |

One run each on a busier machine: every probe at once gave a median of 0.8 and a p99 of 13, with 84% of the cores against 72. A lease with no hedges gave 0.4 and 21.

- **Any quick read costs CPU, even with a lease.** The client's window opens sooner, so fewer reads share a request. We had expected a lease to save some.
- So the choice is when to pay. Only the node knows whether it can, and a probe needs nothing of the client. It hurries them under 85% of its cores, while batches wait for under 35% of the time and no peer is strained.
- Witnesses stay for nodes that are not busy. Between distant zones they save a round trip that an early probe does not, which was not measured here.
- **Saves stay on the beat.** Leaving it took their median from 3.5 to 3.0 ms and left the tail, and syncs were nearly free in these runs.
- The long tails of saves were [the client's crowding](reads-without-the-leader.md#when-to-hedge). Its windows are as they were.

## Smaller probes

A probe now names only the groups whose reads wait, and all of them ten times a second. Its gain was not measured by itself. With two groups led on each node it is small, as the cost is in packets.

**Probing only a majority** is [built](probe-a-majority.patch), and left out. A node that is short of time asks the follower that answered last, and the other after two usual trips. That saves one packet in six,
by arithmetic 3 to 4% of the CPU among nine machines. On loopback no gain showed above the noise, and under freezes one pair gave reads a p99 of 23 ms against 15. Try it between machines, where a packet costs more.

CPU with 24 nodes against 3 was not measured again. There a node has about five changes in a beat, and sends twelve packets for them, so only [longer beats](beats-under-strain.md) can bring [2.6 times](work-by-node.md) to 1.5.
