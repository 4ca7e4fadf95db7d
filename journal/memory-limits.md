# Memory for reads, and work under the write lock

A page was admitted at 4 KiB a row and charged once built, and replicas counted nothing. A transaction ended by the size of its fragment, which a small patch hardly raises.
Both were reproduced with 600 records of 880 KB, on three nodes that shared four cores with the load, on a busy host. Each node had the cache and heap limit that it would choose in 3 GiB.
Staff made 200 small calls a second. Each figure is one run of 8 s. Memory is the largest node's peak resident size; a node started at 0.3 to 1.1 GB.

| Load | Peak at 2c32cb6, MB | Now | Staff saves' p99 at 2c32cb6, ms | Now |
| --- | --- | --- | --- | --- |
| None | 1,139 | 931 | 60 | 7 |
| 100 scans | 2,050 | 959 | 122 | 39 |
| 700 scans | 5,782, stopped at 15 GB in all | 1,072 | 899, in an earlier run | 339 |
| 100 audits | 1,375 | 1,111 | 43 | 23 |
| 2,000 single gets | 2,303 | 1,095 | 897 | 903 |
| One job, 500 patches at a time | 989 | 1,099 | 640; 688 | 74; 13 |
| 100 single patches | 1,100 | 934 | 261 | 111 |

## Reserving

| Option | Verdict |
| --- | --- |
| Reserve the worst case for every read | Not built: every page of 100 small rows would queue for 11 MiB |
| Charge each value, and refuse when the share is full | Not built: a flood throws away half-built pages, and none need finish |
| Wait inside a handler for more | Not built: waiters hold values, and one message's groups can wait for each other |
| Start with what is spare, stop before a value that does not fit, then queue once for the worst case | Chosen |

Groups must stop before the row that does not fit, and report its size. If each could pass its share by one row, a page would take a megabyte for each group of the cluster.

A later round of a batch first went straight to the queue, for 36 MiB. That is over half of the queue, so one caller's batches of 20 KB records would have gone one at a time.
The second round is now sized by the records of the first.

Small calls cost the same, within the host's noise. These are the median CPU microseconds for a request of 2 KB records, with the builds alternating:

| | Get | Read of 500 | 500 patches | Scan page | Audit page | Export of 1,500 |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 532 | 12,718 | 11,519 | 10,538 | 13,861 | 68,139 |
| After | 524 | 13,045 | 11,263 | 9,963 | 12,451 | 69,887 |

## The price

- The job that patches large records makes 3 to 4 batches a second, down from 24. Each record now waits for its own commit. Proposing a call's transactions without waiting between them should win most of that back, and was not tried.
- Floods of large pages deliver less: scans 93 MB/s from 163, and audits 59 from 194. Pages are half the size, each ends with a row that is built and dropped, and the budget now charges their slices in full. These causes were not measured one by one.
- A read with no room still builds one value in each group to learn that it is large. The store cannot tell a value's size without building it.

## Values that are built only to be dropped

Those values were garbage, about 2 GB for 400 pages, and made faster than it was collected. On a loaded machine the flood test once saw the heap grow by 1,300 MiB, against its limit of 1,200.
They now go in reused buffers, and five runs peaked at 535 to 707 MiB. The tables above are from before that.

My first cure gave each audit a pooled reader for its whole call. That was worse, at up to 1,469 MiB: thousands of handlers waited for a slice, each with a megabyte that nothing counted.
Now only the first row borrows one, and gives it back within the slice.
