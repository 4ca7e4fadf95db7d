# Two short fault rounds passed their time limits on a busy disk

Each came once, in five runs of the short forms beside builds and other tests, at a load of about 100. No answer was wrong. Slow syncs of the log give both in the simulation, on three nodes with six groups.

## The vouch, which is fixed

- **How it showed:** In `TestShortFormOfReboots`, a vouch had not finished after 10 s. Its error said that syncs took 130 to 145 ms, and that one group had no leader. It had one, which was awaiting its repair.
- **Cause:** Each read of a repair committed an empty entry to confirm its leader, and a repair makes dozens in a row. The call gave that 5 s, however slow the disks. Before it began, it spent 2 s on a record that no shard could take.
- **Fix:** Those reads are confirmed by a probe, as all others are. The 5 s grow with the cluster's pace. With no shard available, the first try at the record lasts 0.2 s.
- **Test:** `TestAVouchOnSlowDisksEndsWithinTenSeconds`, in internal/verify/sim.

| With a third node that is silent, which costs 2 s | Syncs, ms | The vouch, s |
| --- | --- | --- |
| Before | 140 | `outcome_unknown` after 9.7 |
| | 100 to 200 | The same, in two runs |
| With only the probes | 140 | 7.9 |
| With all three | 100 to 200 | 5.3 to 7.5, in 40 runs |

On real nodes with 65 ms added to every sync, so about 130 to an append, the suite's vouch then took 6.2 s, in one run.

**That round failed later, through a fault of the suite.** The node that had stayed down held two changes that the others lacked, made 0.1 s before it was killed. One was a resolution's record, which counts as an operator's order.
So the node stayed fenced, as it should, and the suite, which did not act as that operator, reported that the cluster had not recovered. Slow syncs make such a tail likelier, but any round of `power cut and a vouch` could have one.

The suite now does as [the runbook](../../docs/runbook.md#a-fenced-node) says: it stops the node, empties its data and starts it, within the same minute. It does so only for the node that the vouch left out, only while all other replicas
are whole, and only if the node says that it keeps its data for an order among writes that may have been acknowledged. One that holds committed writes still fails the round, and the checks excuse no lost write.
`TestTheOperatorEmptiesAFencedNodeOnlyForAnUncommittedOrder` has those cases. On three idle nodes, a change of settings that only the dead node had logged gave the same fence, and the cluster was whole 1.2 s after the suite acted.
No round under load has met it since.

## The failover, which is a limit

In `TestShortFormAcrossAGap`, a failover after a kill took 2.08 s, against a limit of 2. A failover is four steps in a row that wait for the log: the pre-vote, the vote, the term's first entry and the write.
On a busy node each first waits for the sync that is under way, so that makes about eight.

| Each sync, ms | Until every group has taken a write, in six runs, s |
| --- | --- |
| 70 | 0.51 to 0.57 |
| 140 | 1.01 to 1.11 |
| 200 | 1.42 to 2.19 |

The first runs gave 2.6 to 2.8 s at 140 ms, which looked like a bug in elections. The simulation's log files are so small that each append began another, and synced twice.

The promise needs the other nodes to be sound, and now says what that means for their disks. **So the suite can still miss this limit on a disk that others keep busy.**
