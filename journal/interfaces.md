# Single edits, and the gaps between interfaces

The figures come from `recant-bench`, with three nodes on six cores of a 32-core AMD EPYC machine whose load average was 25 to 280, unless a section
says that it was quiet. Each is one run. They rank the options; [the record of runs](runs-interfaces.md) has later ones.

## Single edits on skewed keys

The goal was three times PostgreSQL, with and without batching. The first run was level with it:

| Edits a second | PostgreSQL | Recant |
| --- | --- | --- |
| One editor, and its wait | 556; 1.7 ms | 410; 2.4 ms |
| A connection each, 48 editors | 8,225 | 7,427 |
| Batched, with one edit of a key at a time | 9,376 to 9,945 | 6,357 to 6,631 |

I expected a hot spot in the profile. There was none: 23% was system calls, 14% the scheduler, and the cores were a quarter idle. More editors only
added lost races. The limit is the hottest key, which gets 3.2% of the edits. Each of its edits must read the last one, so the whole rate is at most 31 for
each read and commit, and those take about 4 ms under load on both systems. Three times PostgreSQL needs 1.3 ms, which is less than either takes when idle.

| Option | Result |
| --- | --- |
| Let a contended key skip the 2 ms beat | Reasoned about. At 7,000 small edits a second a node is below the rate at which beats begin |
| Hold a read until the key's write in flight commits | Reasoned about. It saves only the gap before the next reader, and delays every reader of a busy key |
| Queue a key's editors in the client | 6,357, against 7,230 when they race |
| The same, and hand the saved value on in place of a read | Reasoned about. One commit an edit is still at most about 20,000 |
| Let an editor read the leader's uncommitted value | Rejected at first, as a read could then show a change that is later lost. [Built later](#turns-for-editors-with-a-client-each), for updates only |
| **Chain a key's edits in the client** | **54,900** with 1,024 editors, and 29,400 with 256 |

`Update` runs a key's waiting functions in turn, each on the last one's result, and sends the results in one request. No node shows anything uncommitted.
The client cannot know the versions in advance, so a write may say `if_previous`. The leader turns that into an ordinary `if_version`, and so repeats
are found as before, with no new rows. A condition on a hash of the value was the alternative; it would have needed a retry row for each write.

The first chains held 32 writes. At 4,096 editors a round took 40 ms, so the hot key was the limit again, at 46,700 with a p99 of 1.3 s. They now hold
64, the most that a node treats as a person's request. With chains, the top cost was the index by actor: 23% of a node's time, as every edit has a different actor.
Recent index rows then moved from a tree to a hash table, and with other changes in between, an edit fell from 96 to 55 µs.

A PostgreSQL client could chain too. The fair bound on that is its batched rate on uniform keys, so the manual gives that as well.

## Turns, for editors with a client each

Chains help only editors that share a client. For the rest, the hottest key's cycle was a probe, a round trip and a commit, and then a loser's sleep.
A change that is computed in the client needs the round trip. The rest can go, because `Update` already promises nothing about a value until its save is applied.

These runs lasted 3 or 4 s on a quiet machine. Each row has the best of 48 to 256 editors, where PostgreSQL made 7,200, or 8,100 with a key's editors queued in its client.

| The read for an update | Edits a second | p99, ms | Lost races an edit |
| --- | --- | --- | --- |
| A plain read; losers sleep | 7,600 | 47 | 0.16 |
| No probe; editors take turns, and a turn ends at the commit | 10,200 | 276 | 0 |
| Turns that end at the proposal, whose value the next editor gets; with a probe | 14,600 | 401 | 0 |
| No probe, and it sees proposals; no turns, so losers sleep | 17,500 | 70 | 0.11 |
| **No probe, it sees proposals, and turns end at the proposal** | **25,900**, and 21,800 on cold memory | 18 | 0 |
| The same with no 2 ms beats | 22,500 | 30 | 0 |
| The same with replies padded to 1,000 bytes, below which gRPC's writer yields before it flushes | 24,300; 27,600 | 18 | 0 |

Each of the three parts pays, and turns alone, the option that looked safest, pay least. The rows that were dropped are one-line changes to `4092ada`. The limit is now the nodes'
CPU, about 210 µs an edit, with no hot spot: a quarter is system calls, half of that the two replies. With uniform keys the rate is about the same.

| Question | Choice | Why |
| --- | --- | --- |
| What proves the value that was offered? | The save carries the leader's term | A later leader can give a lost version to another value, so the version is not enough. With a hash of the value, a save could be rejected while the version is lost, and its delayed first attempt applied once the same write is repeated. A term never returns |
| And a decline? | It ends the turn, and waits for the proposals in flight and a probe, in the same term | A plain read to compare with would seldom match on a busy key. It runs beside the key's next round, which need not wait for it |
| Who may end a turn? | Only its holder, or 20 ms | If any save did, one late editor would leave two in flight for ever, and every second save would lose |
| Do shared requests wait for a turn? | No: a busy key is refused, and asked for alone | One hot key would hold up 31 others |
| And the save of such a key? | It leaves at once, alone | It could be held 2 ms for company. With 512 editors on 16 clients and no chains, 26,900 and 27,000 became 28,800 and 29,100. With 256 it lost 4% |

| Not kept | Why |
| --- | --- |
| A rejection that returns the current value | Not built. With turns there are no rejections left to save a read on |
| Switching off gRPC's pings that size its windows | They were off already, as the windows are static |
| A path through `route` for one group, with no maps and no deadline | They are 7% of the profile. My trial build crashed, as a retry cleared its caller's list, so this has no figure. Half of it is the deadline, which a handler needs |
| A plain `Get` and `Put`, or `Edit`, that take turns | Their callers see versions and may act on a value, so it must be committed |

## Many writes to one key

The worst gap between interfaces: a batch of 500 patches to one key ran at 46,600 a second as plain gRPC, and at 800 through the Go client or `recant import --replay`.
The client sent them a round trip apart, [to keep their order](client.md#two-writes-to-one-key) when a reply is lost.

`if_previous` gives that order in a form that the client can rely on: the second write cannot be applied without the first. Up to 128 now travel together,
and those behind a failure are sent again. That gave 13,000 beside gRPC's 32,000, on a busier machine. I blamed the rest of the gap on the runs' length. A profile showed
the idempotency keys, which the plain gRPC caller does not send: each unconditional write looks for four retry rows and adds one, and that is about half of the nodes' time.

A malformed value that was in flight when a node died left the updates behind it with an unknown outcome, so `Update` now checks each value first.
The seeded test of order failed on my first version. Writes that were held back in different attempts came back in the order of their holding.

## A flood of large reads

A thousand callers under one token each read 30 values of 1 MiB. Ranges are over HTTP, gRPC and the Go client.

| | Another caller's slowest save | A node's heap, GiB | Values a second |
| --- | --- | --- | --- |
| At first | 2.5 to 3.9 s | 2.7 to 6.3 | 0 to 94 |
| Later rounds take turns, a full share is refused early, and waiting replies count in it | 0.3 to 3.1 s | 1.6 to 5.2 | 107 to 882 |
| The node that builds the values notices, and makes all that caller's reads take turns | 0.03 to 0.15 s | 1.1 to 2.3 | 0 to 184 |
| **And such a caller reserves memory before its first round** | 0.07 to 0.46 s | 2.1 to 2.6 | 254 to 904 |

I guessed that the admitted reads were the trouble. The profile showed the refused ones: to learn that a read is large, each decompressed a value from every group,
as foreground work, and all thousand began before any had reserved anything. In the third version those probes filled the caller's own turns, so
few reads finished. Storing each value's size in its link would make the probe free; that is a change of format, and was not tried.

Most of the heap that remains is garbage, as the collector lets it grow to four times what is live.

## Smaller gaps

- The command line fetched a page, printed it, and only then asked for the next, at half the Go client's rate. It now fetches one ahead.
- HTTP is two to four times slower than gRPC for large values and long lists. Both ends check every value's JSON. Splicing stored values into a reply unchecked would save the node's
  part, but the encoder has no call for it. Not tried.
- A single call costs a node up to three times as much through HTTP or unary gRPC as through the Go client. Two calls in three are forwarded to the leader, and none shares a request.
- An HTTP write checked its value for repeated names twice, in the decoder and in the service. Dropping the first took a 1 MiB create from 54, 69 and 76 ms of the nodes' CPU to 51, 58 and 48.
- A command takes 13 ms to start, of which no package's set-up is more than about 0.5 ms. It takes 1,500 page faults in a 58 MB program, and a build without cgo is no faster. Only a second, smaller program would help.
- Nothing grew faster than its job. A read as of a time among ten times as many versions costs less than twice as much.

## One name for a field

Audits named a field `/a/b`, their CSV `a/b`, and conflicts `a.b`, so a name from a summary did not work as a filter. JSON Pointers everywhere would have suited programs, but people type
and read these names far more often, and the console already turned pointers into dots. Dots won, with the console's rule of quoting a name that holds one.

## Busy records through plain `Edit`

At 200 edits a second on one key, beside 40,000 batched changes, `Edit` managed 130, with a p99 of 7 s. `Update` had 21 ms, but people had to know to call it.

| Option | Result |
| --- | --- |
| Turns as a lock, with committed reads | Not built. Each edit would hold the key for a read and a commit, about 5 ms on a busy node, which is the rate that must be beaten |
| Every edit reads in turn | Not built. Edits that only read a rate table would queue for it, and every function would see uncommitted values |
| **Read in turn once a race for that key has been lost** | Chosen. The key stays busy while its turns end in saves, and stops being so when one does not |

An editor can do more than `Update`'s function: save another record, scan, or return. Each of those first has the leader confirm the offered record. A version that was never committed can be given out
again, so it must never reach another change's reads.

`BenchmarkBusyRecord`, 2,000 edits from four clients, with three nodes in the same process, alternately, on a machine at a load of 70:

| | Edits a second | p99, ms |
| --- | --- | --- |
| Racing | 149; 96; 135 | 8,912; 17,231; 11,798 |
| In turn | 200; 200; 200 | 16; 89; 28 |
| In turn, 1,000 offered (one run) | 998 | 114 |

### One mechanism for slow edits

Beside turns, the Go client had a queue in which an edit that had lost for a second went first. It ordered only one client's edits, and a turn of 20 ms did nothing for a slower function.
The queue is gone (its last commit is dfa0ee3's parent). An edit now asks for a turn twice as long as the run that lost.

That alone leaves a quick editor that never loses, and so never queues. These were reasoned, and only the last was built:

| Option | Why not |
| --- | --- |
| Refuse a save that has no turn while another holds it | `version_mismatch` promises that no attempt will be applied, and a delayed one could be |
| Mark a plain read of such a key, so that the edit queues | Edits that only read a rate table would wait behind its slow editor |
| **Tell the writer that it was out of turn** | Chosen. The slow edit loses once more for each such client |

In the simulation, edits that think for 100 to 500 ms beside quicker ones all end within 3 s, in one client or apart. A crowd of clients that each edit once can still starve one.

Python takes **plain turns**, which wait for the last save's commit. That is the lock that was rejected above, and allows one edit a commit. But the function sees
only saved values, so the Python client needs none of the proofs, and its contract is unchanged. Its rate was not measured.
