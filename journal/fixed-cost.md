# The fixed cost of a beat

## The problem

Three nodes spent 2.1 cores at any rate: 87 system calls and 52 thread switches for each node in each 2 ms beat. The aim of 150,000 changes a second on six cores leaves 40 µs a change for everything.

All figures here are from `standard`'s mix in a closed loop of 24 job sessions, with 300,000 or 400,000 records, no undo and no check of answers, and with each running thread kept on a core.
Variants took turns every 2 s of one run, and each figure is the median of its phases. **Machine A** had ten reserved cores, beside busy ones that shared its disk. **Machine B** ran nothing else, but its host withheld 0.3 to 2 cores, and its disk was slower.
One variant's phases differ by 25% in rate, so a rate or a cost for a change that differs by under 7% shows nothing. Shares of a profile, and waits, repeat well.

## What each call is for

Machine A at 125,000 a second, for one node and one sync of its log:

| For | System calls | Switches | Share of the nodes' time | The least |
| --- | --- | --- | --- | --- |
| The log and the store's stamp: two writes, two syncs, the boot mark, and ten calls to hand them to a helper and back | 15 | 7.2, and most of 6 preemptions | 7.4% | 2 calls, and 4 waits for the disk |
| Links, sending: appends with probes, answers to probes, acknowledgements | 5.2 | | 3.0% | 6; 2 if all waited for the next beat |
| Links, reading. Four in ten find nothing | 8.5 | | 4.1% | As many as are sent |
| Raft's loop, without applying and sending: nine passes | 0 | | 4.0% | |
| Go's poller, the turns' dispatcher and their clocks | 27 | 2.8 | 3.1% | |
| Callers' sockets | 11 | | | |

About a third of the first four rows goes with the bytes, not the beats: copying, encrypting and checksums. So at this rate the fixed part is near 13%, or 5.5 µs a change. Three switches in four were the syncs'.

## The log

| Variant | A: the log's share | A: a sync, median and p99, ms | A: a save | B: a sync | B: a save |
| --- | --- | --- | --- | --- | --- |
| Write to the cache, and sync, twice | 7.4% | 1.1; 3.9 | 6.7; 23 | 3.5; 11.3 | 13; 34 |
| **One direct, synced write each, by a helper** | 6.3% | 1.0; 4.5 | 7.2; 24 | 2.5; 9.3 | 10; 30 |
| The same through `io_submit`, with no thread waiting | 3.9% | 3.2; 8.9 | 12; 35 | | |
| Direct, and no stamp. A bound: it drops [a guard](bugs/stamps-miss-a-shortened-log.md) | | 0.6; 3.0 | 6.3; 22 | 1.4; 6.1 | 8.4; 25 |

The share of 6.3% is the first row less the saving in a later pair of profiles, 1.1. Direct writes took a change from 43.3 to 39.8 µs on A, and from 49.2 to 51.6 on B. Both are within the noise. On B, the other variants that also wrote directly had syncs of 2.7 to 3.3 ms, so 2.5 flatters it.

- **Only overwrites on ext4 and XFS are direct.** A growing file, another file system and the simulation write through the cache as before. So does a file whose direct write is refused.
- **The stamp went back to the cache.** These rows wrote it directly too. Alone, a synced write of 96 KiB then took 78 µs of CPU against 135, but one of a sector 80 against 84. And quiet saves were 0 to 0.1 ms slower in most pairs. B was not run again.
- **It costs** a read from the disk, where the cache used to serve a restart's replay and a follower that lags past the leader's memory. In return the log's 1 GiB or more leaves the cache to records.
  With all nodes killed, staff waited 3.6 and 3.5 s, against 3.4 and 3.5.
- **`io_submit` lost** ([fixed-cost-aio.patch](fixed-cost-aio.patch), for 7aa3d83). We had guessed that it would be the best. The kernel flushes in a worker of its own, and we take the delay to be that worker's wait for a busy core, which our helpers' short slices avoid.

### Why there are still two syncs

Say that the frame and the stamp are written side by side, and a start finds the stamp at N and the log at N-1. A power cut leaves that, and so does a log that was put back after N was acknowledged. The bytes are the same.

| Way out | Why it was not built |
| --- | --- |
| A copy of the whole frame in the stamp, with one flush for both. The start then mends the log | It doubles the log's bytes. On B, twice the bytes added about 0.8 ms to a sync, of the 1.1 that one flush saves. Only one volume for both would gain |
| The stamp for N shares a flush with frame N+1 | A save waits for a beat more |
| Tell a copy by its inode and size, or link the log into the store | Both miss a last frame that is damaged, and a copy that is put back in place |
| Both writes in one hand-off to the helper | It would save five calls and about 0.2 ms. A hung log would then hold the stamp's lock, and so a stop |

Once the writes were direct, the second sync cost no CPU that these runs could show: 40.2 µs without it against 39.8 on A, and 50.0 against 51.6 on B. It costs a save 1 to 2 ms.

## Fewer messages, or fewer beats

Each variant here has the direct log, and is on A unless it says B. Each was a switch of a few lines, and none was kept.

| Variant | µs a change, against the unchanged phases | A save, median and p99, against the same | Verdict |
| --- | --- | --- | --- |
| 4 ms beats | 39.1 against 41.1; 41.1 against 42.6; on B, 45.1 against 51.6 | 9.4; 30 against 7.9; 26. On B, 14; 36 against 10; 30 | By the profile it saves 5.9% of the nodes' time. It breaks the staff's gate |
| 3 ms beats | 42.7 against 41.1; 42.4 against 42.6; on B, 46.2 against 51.6 | 8.3; 27 against 7.9; 26 | Half of each |
| Answers to probes wait for the next frame | 41.9 against 41.1 | Reads 1.1 ms longer | No gain shown |
| Only one follower answers a probe at once | 42.0 against 41.1 | Reads 0.2 ms longer | The same |
| Probes, or appends, in every second beat | 40.3, or 43.0, against 41.1 | With the first, reads 1.4 ms longer | The same |
| Followers apply every 10 ms | 44.1 against 41.1; on B, 48.9 against 51.6 | The same | The same |
| The Go client sends a full request past its window | 43.9 against 42.6 | 7.5; 27 against 7.9; 26 | The same |
| It holds a call for 1 ms, not 2 | 42.8 against 42.5, in 19 phases each | 7.4; 33 against 7.9; 28 | Reads gain 0.5 ms. Two shorter runs had shown a p99 3 ms lower, and this one did not |

The later runs of longer beats also had the client's full requests. The runs against 41.1 used `io_submit`.
In whole, checked drills of 10 s with 210,000 offered, 2 ms beats carried 153,000 and 118,000 a second at a p99 of 25 and 67 ms, and 4 ms beats 70,000 and 143,000 at 652 and 41. Other work loaded the machine, so that decides nothing.

A save's p99 is twice that of its request, which we put down to saves that meet a conflict and read and save again. So a millisecond on the beat costs about two at the gate.
To have all frames wait for the next beat would cut the packets to a third. A beat twice as long halves the syncs too, and adds less to a call, so that was not built.

## No beats beside idle cores

A node used to beat from 4,000 changes a second, however idle it was. The drill's arrivals do not wait for replies, so it never showed what that costs callers who do.
A node now beats only from 55% of its cores, or of four, down to 40%, or while its probes take over 1 ms. On A, in turn, with `recant-bench mixes` on 20,000 records, in thousands of changes a second:

| Jobs; batch | Before | After | µs a change, before; after |
| --- | --- | --- | --- |
| 1; 500 | 62, 63, 59 | 107, 106, 99 | 25; 22 |
| 4; 500 | 189, 207, 212 | 179, 218, 214 | 15; 15 |
| 16; 500 | 400, 388, 374 | 399, 407, 363 | 13; 12 |
| 1; 10 | 5.1, 5.0, 5.6 | 6.3, 6.2, 5.4 | 352; 325 |
| 4; 10 | 12.4, 12.0, 12.3 | 16.0, 18.2, 20.3 | 164; 158 |
| 16; 10 | 28.8, 29.7, 29.7 | 33.8, 35.0, 36.3 | 68; 79 |

In one short, checked pair of `standard` at 110,000 a second, the staff's p99 went from 15.8 ms to 15.3, and at 30,000 from 16.4 to 13.6.
It costs time on cores that were idle, and more syncs than 500 a second from a quick disk. A disk that is rationed, or busy with cold reads, was not tried.

## The distance to the roofline

By the profiles, the log, links and loop now take about 17% of the nodes' time at the peak, or 7 µs a change, and halving the beats saves 5.9. So about 12% is fixed: 0.65 cores, or 430 µs for each node in each beat.
Its two syncs, six sends and six reads are at most 260 µs of that, by their time in the kernel. The rest is about 5% of a node, in pieces of about 1% or less. Much more can come only from fewer beats, and so from room under the staff's gate.
