# An open conflict cost every snapshot a round trip

- **Found:** a model tester measured `/v1/read` against 0.2.0. The drill does not show it, as its sessions use gets, which were always marked.
- **Cause:** the leaders were asked for a cut, and after the values had been read, again for the marks.
- **Fix:** the keys go with the request for the cut, and the marks come back with it. A scan does not know its keys then, so its pages still ask twice.
- **Cost:** the keys reach the leaders even with no conflict open. That was within the noise, for 3 keys and for 200.
- **Test:** `TestAnOpenConflictCostsASnapshotNoRoundTrip` in internal/verify/sim. With 100 ms round trips, a conflict took a read from 288 to 405 ms.

One client read 3 of 20,000 records at a time, from three otherwise idle nodes on a busy machine. These are all the nodes' write calls and CPU
for a read, as the range of three alternating runs.

| Open conflicts | 0.2.0 | Before | After |
| --- | --- | --- | --- |
| None | 49 to 50; 5.4 to 5.5 ms | 48 to 49; 5.8 to 5.9 ms | 48 to 50; 5.1 to 5.8 ms |
| 1,000 | 49 to 50; 5.4 to 5.7 ms | 63 to 66; 6.8 to 8.4 ms | 49 to 52; 5.4 to 6.5 ms |
