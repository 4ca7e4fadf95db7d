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

## The failover, which is a limit

In `TestShortFormAcrossAGap`, a failover after a kill took 2.08 s, against a limit of 2. We had thought that it needs about four syncs in a row.
But on a busy node each step first waits for the sync that is under way, and a pre-vote's answer waits for its group's records too.

| Each sync, ms | Until every group has taken a write, in nine runs, s | In syncs |
| --- | --- | --- |
| 20 | 0.19 to 0.21 | 10 |
| 70 | 0.74 to 1.00 | 11 to 14 |
| 140 | 2.55 to 2.81 | 18 to 20 |

In the two slowest runs that we read, no vote was split, and the last leader was elected after 2.1 s. Why the count of syncs rises was not traced.
The promise needs the other nodes to be sound, and now says what that means for their disks. **So the suite can still miss this limit on a disk that others keep busy.**
