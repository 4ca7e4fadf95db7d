# Packed reads

**The problem.** Whole values were 6.3 KB of the 8.2 that nodes [sent for a change](work-by-node.md). They are stored at under half that size.

## The options

| Option | |
| --- | --- |
| Compress each reply | [It costs more than it saves](transports.md) |
| Cache values as they are stored | Every write and every cached read would decompress |
| **Send a value as it is stored, if it has just been built** | Its copy and deltas are at hand, so it costs nothing, and it is [the export's form](audit-pages.md#values-that-stay-packed). With cold data that is most values, and with cached data none |

A stream asks with a header, which older nodes ignore. Only values from the node that was called are packed, so nodes send each other nothing new, and the Go client calls the leaders in any case.
A value is packed only if that saves a quarter. The limits on a reply go by the whole lengths, so what fits does not depend on what was cached.
The node still builds and caches the value, for the write that is likely to follow.

## What it gains by itself

In [the run whose changes took turns](work-by-node.md#what-it-gains-by-itself), on loopback with no TLS for callers:

| | Bytes on the network for a change | The nodes' µs |
| --- | --- | --- |
| Whole; packed | 8,264; 6,411 | 225; 233 |
| The same, without work by node | 8,501; 6,637 | 248; 266 |

It saves 1.9 KB, and **no CPU on loopback**. The phases of one variant differ by more than these rows do, but both pairs lean against it. Between machines each byte is also encrypted and carried, which was not measured.
Those nodes' caches held a larger share of the values than a full-size cluster's would, and the count includes callers' requests and TCP's headers.

## Values that stay packed

The node no longer builds such a value. It caches the packed form under the key, lends that to later readers who take it, and builds it when a writer or another reader first needs it whole.
That spares the building for the two fifths of cold values that are only read, and those take half the cache. A write now builds under its group's lock, which adds about 3.5 µs a key to that.
[The gain](cold-on-nine-machines.md#what-each-change-gains-by-itself) is small in time.

## Next

- Values that have been written, such as the staff's hot keys, still go whole.
- Reads as of a moment, scans, and the Python client take no packed values.
- zstd would save [22% of a copy](work-for-a-change.md#weighed-and-not-built).
