# The undo at full size, with faults

## The questions

Since [the last run](where-time-goes.md) the search has [lost its barriers](search-without-barriers.md), leaders [wait out stalls and follow speed](shares-of-leaders.md), and the scrub is paced.
None of that has met 2 billion records, which only about 72 machines can hold, with 25 more for the checker's log.

1. **Are 3 million changes undone and listed in 60 s, with no work dropped and every answer right,** while a node loses power among the reverts and a zone is cut off?
2. **Which steps take the time,** and what does a zone's loss cost when it falls in the search?
3. **Do leaders still change with no fault?** Do saves still wait for many seconds, and is work dropped?
4. **How long does an emptied node take to vote?**

## The answers

- **The undo took 14.8 s with its whole list, no work was dropped, and the check found nothing wrong.** That is one run. The one before it took 19.4 s, and has no verdict.
- **Those faults came late in the undo.** With a zone cut off from the search on, a later undo on the same data took 28 s.
- **The staff's gates and the auditors' were missed,** as was the goal of a p99 within 15 ms of a bare round trip's.
- **Two bugs showed only here,** and are fixed: [a sweep stopped its node](bugs/sweep-of-heads-stops-the-node.md), and [calls queued behind TCP's backoff](bugs/call-queues-behind-tcp-backoff.md).
- **An emptied node still needs 163 s to vote in all its groups,** against 60.

## The runs

72 servers had 6 cores and 24 GiB each, in three zones, with 144 groups and 13 GiB of data each. That is one core more than last time. The clients had 8 cores and 32 GiB.
All were shared AMD EPYC virtual machines, with TLS, and traffic ran through tunnels on their own cores. We started 9 servers and 2 clients too many, and gave back the slowest in a test of 12 s.
Hosts still withheld 0.6 of a core from the mean server, and 2 to 4 from a few. Clocks were not skewed, and there was no archive. It all took 744 core-hours.

```sh
recant drill --profile long --records 2000000000 --history 1000000000 --bad-changes 3000000 --rate 150000 --duration 4m --job-sessions 32
```

**The faults.** Within a second of the plan's start, one node lost power. Only its log was on a disk that drops unsynced writes, as that disk holds 8 GiB. It was started again after 10 s as after a reboot, with no mark and an empty page cache.
Its zone was cut off from the other two and from the clients 0.7 s after the loss, for 61 s. A loss in another zone would leave six groups no majority. The reverts are so quick that about nine tenths had been made when the cut was complete.

| | First run | Second run |
| --- | --- | --- |
| Build; clients; the mix | `428e0d0e`; 25; 5 minutes | `294bed17` and the two fixes; 30; 4 minutes |
| The load; the history; the read-back; the check, s | 420; 268; 302; **killed** | 391; 268; 307; 53 |
| **The undo, s** | **19.4** | **14.8** |
| – Its plan, and the search in that | 7.9; 6.2 | 6.3; 5.2 |
| – Its reverts and trace | 6.3, with a new driver | 5.6 |
| – Its list, of 965,000 | 5.3 | 2.8 |
| Changes a second; dropped | **Not known.** All jobs stood still for 4.5 s as the zone returned | 149,967; none |
| Wrong answers | **No verdict** | None, in 2.05 billion changes, 2.07 billion reads, 78 million audit rows, and every revert and conflict. Of the history, one record in 102 was read back |
| Processes that stood still for over 150 ms, in the mix's first 135 s | 47, for up to 687 ms | None |

Neither fix touches the undo's code. Two runs cannot tell how much of the gap is theirs, and how much chance.

**The first run's clients were all killed for their memory,** 30 to 70 s into the check. Go lets garbage grow as large as the log, and the rehearsal was too small to show that. The second had `GOMEMLIMIT=26GiB`.
The drill now sets such a limit itself, which has not run at this size.

| The second run, in ms | Gate | Result |
| --- | --- | --- |
| Saves: median; p99 of the median 10 s, and of the worst | 25 | 8.7; **170; 1,115** |
| The same two p99s while the zone was away | | 161; 274 |
| A save's own wait, and reads: p99 of the worst 10 s | 25 for reads | 102; **104** |
| First audit pages: median; p99 | 100 | 160; **503** |
| A client's bare round trip: median; p99 | | 2.8; 29 |

The export made 58,000 rows a second, and a change took 83 bytes. The worst 10 s had no fault: a host took up to 4 of one leader's 6 cores, and the clients' bare round trip had a p99 of 91 ms.
A save follows ten reads, and an audit's page asks every group, so each meets the worst machine often.

## Where the undo's time goes

`scripts/machines/undo_steps.py` prints these from the nodes' logs. In the second run the servers were 48% idle meanwhile.

| Step | Took, s | What it waited for |
| --- | --- | --- |
| The groups' own shares of the search | 2.1 | The last group. Half were done after 0.43 |
| Telling every group of 4.2 million versions | 2.1 more | The last group again: it was busy for 4.4 s in all, and the median for 2.6 |
| Chains, closing, and one window | 1.3 | Round trips |
| The reverts | 5.0 | Groups with new leaders. 369 shards of 512 were done in under a second |
| The list | 2.8 | One caller's pages |

The [roofline](where-time-goes.md#the-table) is about 3 s. In the first run's mix, compactions took 14 to 20% of the servers' CPU, and the sweep of heads 10 to 12% at first.

## More undos on the same data

The servers were killed and started again on `9b054914`. The load was a second drill at 150,000 a second, from 16 clients, on 100 million other records, which is kinder to the caches. In its 7 minutes it dropped nothing, and had no wrong answer.
The undos came from the command line, once each, and **were not checked.** Both plans for the bad job counted the 664,325 conflicts and 308,733 derived records that the check had accepted.

| | Plan, s | Start | List | In all |
| --- | --- | --- | --- | --- |
| The undo of the undo, 2.3 million targets, a minute after the restart | 10.0 | 4.8 | 1.1 | 15.9 |
| **The bad job again, with a zone cut off from 2 s in until the end** | 19.5 | 6.3 | 2.0 | **27.8** |
| The undo of that, beside an emptied node's copies | 3.4 | 4.2 | 0.5 | 8.1 |
| A plan for the bad job with `--mark`, beside them too | 10.8 | | | |

Each undo adds to what a search names: 9.3 million versions with the zone away, when 45 groups rejoined, and 11.5 million for the last plan. So the zone about doubles a search. The marks were not read back.

## The old questions

| Question | Now |
| --- | --- |
| Leaders that are lost with no fault | Once in the second run's last 110 s. In flat-out loading it still happens every 10 to 30 s. The five that we looked at had 3 to 4.5 cores withheld |
| **Leaders that hand over with no fault** | **196 elections in those 110 s.** About 30 groups all round the cluster move at once, and move back 5 to 35 s later. Our guess is that [relief](even-leaders.md) plans anew whenever a node stands aside. No work was dropped for it |
| Saves that waited 23 s, and drops with no fault | Neither came in 11 checked minutes, whose worst second had a p99 of 2.0 s. Their cause in the old run stays unknown |
| An emptied node, with 87 million records, under load | Its six groups voted after 46, 49, 88, 94, 151 and 163 s, each whole by then. It fetches two at a time. It received 115 MB a second, and used 2.8 cores |
