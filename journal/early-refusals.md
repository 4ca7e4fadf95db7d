# Refusing an outdated save early

## The problem

The staff's gate is 25 ms, and at the peak their saves' p99 was 16 to 20, or 31 on a busy host. The median was 6.
By arithmetic, about 3% of saves meet a newer version: half go to 10,000 keys, 100 ms after their read. So the p99 is a save that waits for a sync to be refused, reads again, and waits for another sync.

A rejection waits for its commit because what it was judged against may not survive. But nine times in ten the newer version was committed long before, and a record never returns to a version.

## Options

| Option | Result |
| --- | --- |
| Skip the commit if a request holds only such refusals | The Go client puts about three saves in a request, so few would gain. Not built |
| A request for each save | About 0.5 µs a change by arithmetic, and far more for a client that makes only single saves. Not built |
| An extra reply, at once | A deposed leader could name an old version as the newest. Not built |
| **An extra reply, once a probe has confirmed the leader** | Below |

It is sent only for a single-use key, which leaves no retry row. It is not sent for a key that callers are racing for, who would only come back sooner to lose again.
A client asks with a header, which older nodes ignore. A save that is passed on to another node, or comes by HTTP or a single gRPC call, waits as before.

## What it gains

`standard` at 130,000 offered, on six cores of a 32-core AMD EPYC machine that ran nothing else. One run each, with answers unchecked. The host withheld under 0.1 s.
The second build also had five small savings, together about 2% of the time on the cores.

| | Saves: median; p99 in the worst 10 s, ms | Reads' p99, ms | Changes a second | Servers; drill, µs a change |
| --- | --- | --- | --- | --- |
| `66d5457` | 5.9; 18.9 | 9.1 | 125,375 | 43.0; 24.6 |
| With early refusals | 5.8; **15.3** | 8.3 | 127,861 | 42.2; 23.9 |
