# Sign-in and fair shares

Figures are from a shared 32-core machine with a load average near 65, so only large differences mean anything.

## Where the policy lives

A record for each revocation would hash over all shards, and a node could list them only while every group was up. A row in every group,
as suspensions have, would make revoking wait for every group. One record, `_signin`, changes atomically and is one question to one leader.
Its price is the 1 MiB limit. The other two were only reasoned about.

A node that cannot reach that record could refuse everyone after a while, but then one group would take down all the others. So it goes by
its saved copy. That left a node that was down during a revocation, and comes back while the record's group is down; it now asks the other
groups' leaders for their copies. At first it asked them only after the record's leader had timed out. On five nodes that took 2.03 s, and a
starting node serves after 1.5 s, so there was a gap. It now asks both at once.

A node that was cut off at first went on answering audits for a revoked token, for as long as the cut lasted. Three rules were reasoned about, and the last was built:

| After 10 s without word from | Refuse | Cost |
| --- | --- | --- |
| The record's leader | Everything | One group takes down all the others |
| The record's leader | Only the past | One group's outage stops every audit, even of healthy shards, although nothing can be revoked during it |
| Any leader with a majority | Only the past | None that a healthy node pays. A side of a split that holds some majority keeps its old copy |

I first let `--rescue` lift the rule, for reading a cluster's last node. On real processes that was useless: a node restarted alone never learns the time.

Between healthy nodes, the tests saw a change arrive in 0.54 to 0.99 s. A known token still costs one map look-up, 0.11 µs
(`go test ./internal/access/auth -bench .`): its claims remember the last policy version that accepted them.

## Signing keys

Deriving new keys from the one in `node.json`, or storing them in history encrypted under it, is simple but changes nothing if that file leaks.
Sending a new secret to every node needs a channel, and a story for nodes that are down. Instead each node makes its own key, keeps it in
memory, and publishes the public half. There is no secret to move. It does mean that no file can sign a token once the first key is retired,
hence `--rescue`. The alternatives were not built.

## Certificates

Every member has the authority's key, so new leaf certificates alone would protect nothing. Replacing the authority online would have the
cluster send the new key over links that the thief can join. So it is three offline edits with rolling restarts, which needs no protocol. In the
test, 2,882 writes crossed the nine restarts and none failed.

## Shares

My first rule gave each caller an equal share once the node was half full. Its test failed: thirty runaways that arrive in turn get a harmonic
series of shares, which filled the node and left staff nothing. The rule now has a flat small share, and refuses large holders first.

A ticket costs 83 ns and no allocation (`go test ./internal/sched/admit -bench .`). A stream's single get took 23 to 27 µs before and 23 to 25 µs after.

With one node on three cores, a runaway kept 200 batches of 500 writes in flight, beside a job with one. Two runs of 6 s each:

| Queue for batch work | The other job's batches | Their median | The runaway's batches |
| --- | --- | --- | --- |
| First come, first served | 7 and 6 | 1,094 and 1,282 ms | 1,255 and 1,207 |
| By caller | 249 and 192 | 22 and 29 ms | 1,223 and 1,029 |

Staff's single writes had a median of 9 to 15 ms either way.

## Slow clients

grpc-go reads ahead of its handlers and queues replies after they return, so neither can be charged to a request. The gate counts them at the
socket. The unit tests passed, and then a one-off script against a real node found three faults. A staff member wrote throughout, and had no error.

| Client | At first | Cause | Now |
| --- | --- | --- | --- |
| 18,000 connections that stop mid-greeting | Staff waited 5.2 s | All connections were ranked for each newcomer | 0.13 s |
| 150 unread replies of 30 MiB | 10 GB | They were counted only once encoded | 3.1 and 4.2 GB |
| 300, 3,000 and 8,000 such reads at once | 2.7, 6.0 and 9.8 GB | Each group always returned one record, unreserved | 1.9, 2.3 and 4.3 GB |

These are peaks of the process, garbage included. In that last burst, staff's slowest write took 0.8 s: reads of up to 64 keys count as people's,
so shares bound their memory but do not queue them for the processor.
