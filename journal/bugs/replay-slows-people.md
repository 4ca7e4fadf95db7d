# People's calls are slow during a replay

Open. In `BenchmarkReplay` a clerk's p99 for reads goes from about 4 ms to 34 to 56, and for saves from 11 to 22 ms to over 50. The gates are 25 ms. [The replay's page](../replay.md#speed) has the runs.

They were on a crowded machine, with the nodes and the client in one process, so the first step is to measure it with separate processes and idle cores. Shorter bursts of resolves did not help. Untried: the collector, as a batch is a large heap full of pointers, and the decoding of replies, which takes no turns.

It has no test, since it shows only in time.
