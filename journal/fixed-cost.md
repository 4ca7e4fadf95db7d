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
- **It costs** a read from the disk, where the cache used to serve a restart's replay and a follower that lags past the leader's memory. In return the log's 1 GiB or more leaves the cache to records.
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
