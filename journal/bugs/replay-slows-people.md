# People's calls are slow during a replay

Open. In `BenchmarkReplay` on idle cores, a clerk's p99 for reads goes from under 1 ms to 22 to 32, and for saves from 2 to about 40. The gates are 25 ms. [The replay's page](../replay.md#speed) has the runs.

The nodes and the client were in one process, so the first step is to measure it with separate ones. Shorter bursts of resolves did not help. Untried: the collector, as a batch is a large heap full of pointers, and the decoding of replies, which takes no turns.

Some more work takes no turns: `lookup.handleMembersOf`, for up to 20,000 transactions a call, and dividing a batch into sets. None of it is known to be the cause. Four runs on a machine with a load over 100 could tell nothing, as reads took up to 17 ms with no replay.

It has no test, since it shows only in time, and a count of such work would not show this bug.
