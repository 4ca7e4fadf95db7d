# The idle core: room for jobs' reads

**The problem.** With cold data, [servers idled a core](cold-on-nine-machines.md#next) while work was dropped. We suspected the client's holds and the bound on reads in flight.

## How it was found

Three local nodes that were offered 70,000 changes a second once fell to 4,000, on 2.3 cores of six, for 40 s. The log of slow calls had jobs' reads that took 3 s, of which 0.4 were spent on any group. We took the rest for a wait for memory, and counted those.

A read's first round reserved 16 KiB for each key, and kept it while it waited for its turn and the disk. With 48 jobs in flight the spare memory ran out, and a read then had 4 KiB a key, divided among its groups beforehand.
Any one group with large records cost it another round. That round was sized by the mean record, though it was needed for a large one. The third queued for the most that a read can take, and a caller may hold only one of those.
So jobs passed one at a time, each for as long as a cold round takes.

## The change

- The first round asks for twice the mean of the caller's last batches, and at least 64 KiB for a group.
- The parts that share a turn share their room.
- A batch has two more rounds from its caller's share, with 64 and 256 KiB to spare for each group, before it queues.

| Of a node's part of a job's read, in 16 s at 70,000 offered | Before | After |
| --- | --- | --- |
| Took a second round | 15% | 0.6% |
| Queued for memory; and waited there on average | 5%; 110 ms | None |

Those are a scratch build's counts, one run each, on a shared disk. Three more runs at 36,000 had second rounds in 0.3 to 0.4%. The three parts were not counted apart. Among nine nodes, 15% would delay three steps in four.

| Also weighed | |
| --- | --- |
| More spare memory | Any amount runs out at some number of jobs, and the limits must stay |
| Count a packed value at its packed size | It halves the need, but what fits a reply would depend on what was cached |
| One pool for all of a call's groups | Parts on other nodes could not draw on it |
