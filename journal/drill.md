# The drill

## Keeping the damage at Harbor's shares

At Harbor a record is rewritten about every four hours, so a fifth of the bad ones are conflicts by the undo. With a million
records at 100,000 changes a second, each is rewritten every ten seconds, and taint through declared reads grows exponentially.
Left alone, the undo would revert nothing and flag everything.

| Option | Verdict |
| --- | --- |
| Pause the mix during the bad job | Reasoned only. Gives no derived records, and a lighter run |
| Keep the mix off the bad records and script the conflicts | Reasoned only. The checker would see only the cases that I thought of |
| Let the mix choose freely until each share is used, then choose again | Chosen |

The quotas gave 20.0%, 2.0% and 10.4% derived (0.7% by chains) in `standard`, and 20.0%, 2.0% and 9.9% in `quick`.

Two mistakes. Records that the bad job had yet to reach could use up the derived share, though the share is meant to be of other
records. And the quotas grew with time, without a cap, so a run held up by a kill of every node reached 13% derived; a test caught that.

A third showed only under the race detector on a slow machine: derived shares of 1.9 to 4.8% in four runs, and once 18.4% of conflicts. A quota was charged when a
key was picked, on a mark that is set before the bad write is sent. With 16 chunks in flight for seconds, most picks then read the good value.

| Option | Verdict |
| --- | --- |
| Keep the quotas shut until the bad job is done | Reasoned only. One line, but it takes the spread out of the bad job's time, and lengthens every run |
| Refund a charge once the versions show that it bought nothing | Reasoned only. A read can find the bad version before its writer has learnt the number |
| Pass over a record while its tainting write is on its way | Chosen. Six runs under the race detector, on two to six busy cores, gave 10.4 to 11.4% derived and 22.1 to 22.5% of conflicts |

It has two costs. A job must drop an edit if the bad job has reached its record since, or conflicts would overshoot. And all the derived quota can go before any derived
record is saved, which leaves no chain, so five of the late edits make one. With less than a core for all four processes, that drill still runs out of its two minutes' patience.

## Filling a quarter of the run with undo

A new bad job for each undo does not work: at 30,000 changes a second the bad job took 20 s and the damage 11 s more, for an undo that
should take a few. Undoing the undo and then the bad job again needs no new writes. It also brings in reverts of reverts and
`already_undone`, which one undo never meets. The cost is that many cheap reverts lower the bytes a change, so the report also gives
the bytes over the clients' changes alone.

## Landing the kill

The quick undo takes 0.3 s with a kill in it, so a timer would miss. Pausing the rollback around the kill would be certain, but then
nothing is in flight. The drill instead reads 32 bad records every millisecond, kills at the first revert, and afterwards proves from the audit that
reverts followed. It landed at the first try in each run whose story I read, on 2 cores and on 12.

That stopped being so when reverts got quicker. With 4,000 targets each group has one or two chunks, and all end together. CI once missed in all seven tries, four of them
on a node that had just come back. More targets in the test would have left the default drill to fail for users, so the drill was changed and the test was not:

| The drill | Kills that landed, of those tried |
| --- | --- |
| One `GetMany` of the watched records, which answers only when every group has, and a victim drawn anew | 6 of 13 on a busy machine; 6 of 7 on quieter cores |
| A read for each record, and the nodes in turn | 16 of 16; 6 of 6 |
| That, with the victim stopped for 20 ms at a time until the kill | 16 of 16; 6 of 6 |

The last is used only after a miss. These runs never needed it, so its gain is reasoned: the victim's groups must then finish long after the others.

## The checker's log

Whole values would be 50 GB for 15 million changes. A change is logged as a seed for its patch, and the checker builds each value
again and compares hashes. Clients order their events by a shared counter, not a clock, which is exact and takes four bytes. Since
versions already order a key's writes, linearizability needs no search: two passes over the reads do it.

Judging 15 million changes, 29 million reads and 15 million rows took 11 to 12 s on 12 cores, with a peak of 5.7 GB. The largest part is
building the values. The first benchmark took 50 s, because its made-up hashes sent 45 million objections through one lock.

Reading all of history back is the slow part of a run: 70 s for 3.5 million changes on a busy machine. Sampling would be quicker, but
only a full read shows that nothing is missing from the middle of a key's history, and it yields the reverts as well.

To see the checks work from end to end, I ran the drill on three servers broken on purpose:

| Break | Objections |
| --- | --- |
| The trace ignores a change's third and later reads | 164 missed conflicts, 6 wrong conflicts, 1 wrong count |
| Keys ending in 777 are not reverted | 2 missed reverts |
| Each group repeats its 50th revert | 12 double reverts |

## The generator's own waits

I ran the mix, without auditors, from 8 cores against a throwaway server on 4 others that answered at once. Other work shared the machine.

| Offered a second | Other work on those cores | Staff saves, worst p99 | CPU a change |
| --- | --- | --- | --- |
| 100,000 | none | 1.5 ms | 38 µs |
| 200,000 | about 1.5 cores | 7.6 ms | 28 µs |
| 100,000, six runs | several cores or more | 129 ms to 4.6 s, four of them with work dropped | 21 to 38 µs |

I first took the slow runs for a bottleneck in the client. They were other processes on the same cores, so figures from a
shared machine say little. With a fixed 512 MB ballast the collector ran every 0.7 s; the ballast now grows with the rate. I did not
get a quiet run with the fixed ballast, so the gain from that change is reasoned and not measured.

Later I repeated this with auditors and an export of 25,000 rows a second, on cores kept for the purpose, though the host was busy. The staff had a
throwaway server to themselves: with one server for everybody on 2 cores, its own queue made the p99 6 ms at 75,000 and 11 ms at 150,000, which I first
blamed on the drill. Each run measured 20 s. The saves' p99 is an upper bound on what the drill adds, since it includes that server and the kernel.

| Offered a second | The drill's cores | Staff saves, worst p99, ms | Its own lag, p99, ms | CPU a change, µs |
| --- | --- | --- | --- | --- |
| 75,000 | 6 | 2.7; 2.5; 5.6 | 0.6; 0.6; 2.3 | 44; 43; 42 |
| 150,000 | 6 | 36.4; 14.9; 2.7 | 8.1; 5.8; 1.1 | 25; 27; 26 |
| 75,000 | 4 | 3.0 | 1.9 | 34 |
| 120,000 | 4 | 7.9 | 3.8 | 25 |
| 75,000, `GOMAXPROCS=16` | 4 | 3.3 | 1.4 | 36 |
| 120,000, `GOMAXPROCS=16` | 4 | 9.8 | 3.8 | 27 |

The median save took 0.3 to 0.6 ms in all of them. The collector ran every 3 s, marked for 4 to 12 ms and stopped the world for under 1 ms. What grows
with the rate is the wait for a core, and more threads than cores did not help. The profile is flat: system calls 18%, copying 11%, futexes 10%, hashing
the values 7%. I found nothing cheap to cut. The lag rose in each bad run, so every report now gives it.

## Several client machines

One process cannot offer 300,000 changes a second on 8 cores with waits worth reading. The alternatives below were reasoned about, not built.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Who judges | Each part, its own keys. Ticks stay exact, since a key has one process | One judge for all logs: about 25 GB at 100 million records, and no order between machines' ticks |
| Lists that span parts | Part 1 reads a rollback's lists whole and deals them out | Each part asks for its prefix: the undo's time would be that of eight parallel readers. Each reads everything: eight times the load |
| An auditor's "one actor" | Each person and job belongs to one part, so the query needs no prefix | A prefix on every audit, which is not the auditor's question |
| The protocol | One call, in which every part sends a value to every part. Barriers and broadcasts are cases of it | A coordinator that gives orders, which needs a message for each step |

The price is that no change reads another part's record, so causality between two clients is not tested here, and that each part has its own rate tables.

With 3 million bad records among 100 million, arithmetic said that the staff's quota would take five minutes to fill, and that in a quarter of sixteen parts no
job's cursor would start among the bad records. So the mix is steered to meet bad records as often as it does in `standard`, where the steering is nil. A steered
job takes one turn there and goes back. Moving its cursor for good would have gathered the jobs on 4% of the records, and flattered the cache.

To see that a wrong answer reaches the report from any part, I ran three parts on two servers broken on purpose. One skipped the reverts of part 3's keys
that end in 77: part 3 found 24 missed reverts. The other left such keys of part 2 out of unfiltered audits, which only part 1's export asks for: part 2 found 12 lost writes.

## A history of any length

The checker's log takes about 400 bytes a change at its peak, so `long`'s 100 million changes would take some 40 GB, and Harbor's billion could not be judged at all.
The alternatives were reasoned about, not built.

| Option | Verdict |
| --- | --- |
| Write the log to disk and sort it there | Checks everything, but competes with the nodes for a disk that the history nearly fills. Reading 100 million rows back would also take longer than the rest of the run |
| Derive the history from the seed, and log only versions | Still 8 bytes a change, and the quotas would have to be free of races to be replayed |
| Keep the keys that the mix has marked as tainted | The checker would then trust the generator's idea of taint |
| Fold each key into its newest change, and have the log follow taint itself | Chosen |

A record's value depends only on the last edit of each of its six sections, so 28 bytes stand for any number of edits. The log sees each write with its reads, and no
revert is made during the history, so one version for each key says exactly where its taint begins. From there it keeps everything. The rules of a rollback
are then checked by the same code as before. `BenchmarkFold` logs and judges 110 million changes of 10 million records in 23 s and 3.6 GB, on five busy cores.

On a server whose trace ignored a change's third and later reads, `long` with a history of a million found 140 missed conflicts, 6 wrong ones and a wrong count.

What is given up is the middle of most keys' histories. An audit's rows from there are held only to their order and filter.

The history's writers claim the records that they edit and remember each version. They read nothing and lose no race, so a version mismatch is a wrong answer.
It also means that a write is logged before anything is built on it, which folding needs.

Left alone, the quotas would be used up by the first bad records, and the rest of the history would hold no damage. So they grow with the bad job.

## A wide spread

Only 15% of changes read another record, so 50 million changes can make at most 7.5 million derived records, and `--spread 10` on 2 million bad ones needs 20 million.
Steering those reads, as the mix does where few records are bad, cannot be enough. Above the usual spread, each edit of a clean record is built on a tainted one until the share is reached.
With 40,000 bad changes among 600,000 records, that gave 10.2 times as many derived records, of which 52% came through chains.

## Only people

The hottest key gets 3% of the saves, and a person holds its version for 100 ms, so nearly every first attempt on it fails. That is the point of the profile.
But when I offered the release 1,000 saves a second on five cores that other work also used, the crowd that was retrying grew without end: a save's own wait reached 28 s in a run
that was meant to last 8. At two minutes the drill would have stopped with no report, and so would a search. A person now gives up after 2 s, which fails the gate on dropped work.

A thousand Go clients would open 3,000 connections to three nodes, so there are only as many as make up the connections asked for.

A kill in the middle of `desk`'s undo is hard to land at a test's size: 300 targets are undone in about 0.1 s, and it took all seven tries. The test kills a node during the bad job instead.

## The quotas in full

Each of the three shares of the damage is a quota. The mix picks keys freely until a quota is used up. From then on, a job skips a bad record
that nobody has rewritten, and a person or a declared read that would add to the share picks again. The number and size of reads and
writes do not change. Records that are already conflicts go on being edited, and reads that are not declared go anywhere. A record is also passed over
while the write that taints it is on its way, so that the shares come out alike on a slow cluster; a job drops the few such edits that it had already picked.
The undo starts once all three quotas are used, by edits that are saved. They then grow by a tenth over the run's duration, so edits keep racing it. The report gives the shares reached.

Where under 30% of the records are bad, chance alone would take many minutes to use the quotas. So while a quota has room, enough of the mix's
picks go to bad records to make up that 30%.

With a `--spread` above 0.1, the mix's own declared reads would be too few. So until that share is reached, each edit of a clean record is built on
one bad or derived record, in place of its usual reads. At any spread, the last few derived records are built on other derived ones, if chance has made no such chains.

The price is that, once the quotas are used, the mix's writes leave about 78% of the bad records alone: 23% of all records in `standard`.
