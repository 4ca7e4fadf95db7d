# A read in one round trip

## The problem

A read waited for its leader's next beat and then for a probe: 10 ms against a round trip of 6 on real machines, and 27 across zones. A lease would save both, but a
machine that is frozen with its clocks stopped wakes up believing that it still holds one.

## The argument

A probe shows that a majority was in the leader's term at some moment after the read began. So no later leader was elected before it began. The order of the answers does not
matter, nor who collects them. A **testimony** is a 64-bit hash of all that a probe's answer says: the cluster, the group, the node, its term and the incarnations that it knows.
The leader lists those that it would count, so whoever compares them needs to know nothing of members or doubt.

| Who has the read first | How it gets its witnesses | Round trips, before and now |
| --- | --- | --- |
| The Go client | Asks followers while it asks the leader | One to the leader and one among the replicas; now the longer of two made at once |
| A follower that passes it on | Sends its own testimony with it. With five replicas that is too few, and the leader probes | Two among the replicas; now one |
| The leader | A probe, as before | One among the replicas |

With 10 ms between nodes each way, the simulation requires a Go client's read to take under 10 ms, and a follower's under 30. A planted bug, a testimony that leaves out the term, is caught.
The first form of that test missed it: the client had already heard that the group was leaderless, and asked no witness.

On loopback, four callers with 40 visits a second, side by side with the release, on a busy machine, one pair: the median read took 0.48 ms against 0.87 through the Go client,
0.64 against 1.31 through stock stubs, and 0.86 against 1.30 over HTTP. The Go client itself used 667 µs a call against 521. It was not measured on real machines.

## When not to

A witness is one more request for each read, where one probe serves all the reads of a beat. Each of these was reasoned, and only the last two built:

| Rule | Verdict |
| --- | --- |
| Always | It doubles a busy node's requests, and with no beat to wait for, a busy client's requests shrink to a key or two |
| Only below some rate of reads | A rate says nothing of whether cores are free |
| **Not while the client has over two reads in flight to that leader** | They then share requests, and probes |
| **Not while the leader has 1,000 reads a second and uses three quarters of its cores** | Each reply says so |

So at a node's peak nothing has changed for the Go client. Reads of several keys always use probes. A witness that is late by four times its usual time, and 5 ms at least, costs
a second read, and a quicker follower is asked next time.

A reader can now get a record from a leader that has been cut off, until that steps down, as a writer could with `for_update`. It is marked as unproven.

## Sharing the calls that are passed on

With no beat to wait for, a forwarded read is mostly the cost of its message. So single reads to one node share calls, with a window of two, as in the Go client. A shared call makes one attempt,
with little room for values, and whatever it does not deliver is read again the usual way. Its gain was not measured apart from the rest: see [transports.md](transports.md).
A busy node now [holds them until the beat](single-calls.md).
