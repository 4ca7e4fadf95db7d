# A standby in another region

## The problem

A cluster had no way back from a lost region. A restore passes all history through one machine, at about 236,000 changes a second, so by arithmetic Harbor's
first year would take 77 days. It also ends every token and cursor.

Wanted, at the peak and with 80 ms between the regions: at most 2 s lost (goal 0.5), writes within 15 s of the command (goal 3), at most 10% of the rate and 2 ms of the
staff's p99 (goal 5%, and none), and no write that waits for a standby that is down or slow.

## Options

| | Raft learners far away | A second cluster, fed the log | Members with no seat, that pull (chosen) |
| --- | --- | --- | --- |
| Identity, tokens, cursors, archive | Go on | Each must be carried over, and carried back for a switch | Go on |
| The fence, the gap, the salvage, the repair | The recovery's | To be written again, across two authorities | The recovery's |
| Raft's loop on the leader | Tracks and encodes for three more peers, over 80 ms | Untouched | Untouched |
| Times a change crosses | Three, uncompressed | Once | Once |
| To be kept out of | Quorums, witnesses, handovers, "away", seals, moves, the time | Nothing | Placement, the time, the keepers of the policy |
| Applying only up to a cut | Against Raft's own commit index, in the loop | Its own code | Its own code |

Only the third was built. The first two were weighed by reading the code, and have no measurements. Learners looked the cheapest, until the places that go through
a membership were counted. A mirror that Raft never hears of needs none of those exceptions, and most of what a mirror needs already existed for a follower that lags:
reading the leader's log from disk, applying straight to the store, copies and healing.

## Decisions

**A tape of its own, beside the replicas' log.** The first sketch kept waiting entries in each replica's Raft log. A split breaks that: the cut can pass a parent's last stamp only once
its heirs' entries have been logged, and an heir has no replica until the parent has been applied to its end. Wrapping the heirs' entries in the parent's log would have worked. A second
`wal.Log`, keyed by group, was shorter. Keeping the entries only in memory fails when the whole standby reboots: each group would be back at its own last flush, with no common moment.

**Cuts on a grid of 100 ms.** A fragment's changes have versions below its stamp, and a caller's token is a version. So a cut that falls among one fragment's changes may keep an effect
of one that it drops. With arbitrary cuts, every fragment of every group would have to be reported. On a grid only those that straddle a point are, and they are rare. The same points
are where quiet groups put their barriers, so those raise no audit's cut unevenly. The cost is ten empty entries a second for each idle group, and 50 ms more lost on average.

**An entry is cut in two.** A busy leader puts a beat's fragments in one entry, so nearly every cut falls inside an entry of some group. The takeover applies its first fragments,
under a term that no log has used. With the entry's own term, the log's reader would have taken the whole entry for it.

**One request at a time.** A pull is a stream in lockstep, not a push. That adds a round trip to the lag, and gives the acknowledgement, the batches for compression and the back-pressure for nothing.
Separate calls would each have searched half a log file for their first entry.

**A switch freezes, and does not go through read-only.** Read-only and a takeover with no gap was the least code. But the old region would be fenced, and would empty itself and copy
all history back before anyone could switch again. Frozen, it stops at a known entry and keeps its data. The standby takes what each leader had committed, and never the
uncommitted end that an ordinary recovery commits: entries that might yet be dropped must not reach the tape.

**The regions share no link.** With links, the far nodes would have been the slowest peers, and every timeout and the agreed time would have followed them. A standby's calls carry no clock.

**Rollbacks are paused by a takeover,** as by any recovery with a gap. The design said that they go on as after a crash, but a pause or a cancel may be among what is lost.

## Measurements

All six nodes ran on one 32-core virtual machine that was overloaded with other work, with 80 ms added between the regions. Each figure is from one run.

| `recant drill --faults lose-region` | Lost | Writes again after | Violations |
| --- | --- | --- | --- |
| The default profile | 0.09 s | 0.88 s | 0 |
| `--profile standard --peak`, 150,000 records, six cores for each region, 94,000 changes a second | 0.10 s, or 7,530 writes | 1.75 s | 0 |

| With 40,000 changes a second offered | |
| --- | --- |
| The steady lag | 0.23 to 0.3 s |
| The standby is killed for 15 s | It catches up from the log in 3.5 s |
| It is stopped for nine tenths of 10 s | It lags by 8 s, and catches up |
| Two switches | 3.4 s, and 7.0 s amid splits. Calls waited for about 2.1 s. Some mirrors that lagged then took short copies |
| Bytes between the regions | 201 MB, for 502 MB of log |

The cost to the serving region was measured on a quiet machine, with `standard --peak` on six cores and the standby on six more. Runs took turns, and every answer was checked.

| | No standby | With one |
| --- | --- | --- |
| Thousands of changes a second | 122.4; 131.9; 131.4 | 108.9; 122.5; 127.2 |
| The serving nodes' µs for a change | 45.4; 42.2; 42.2 | 50.3; 44.7; 43.2 |
| Saves' p99, ms | 33; 22; 26 | **234; 74; 39** |
| Reads' p99, ms | 11.8; 10.1; 9.9 | 12.8; 10.3; 10.6 |

The rate fell by 11, 7 and 3%, against the 10 that is allowed. **Saves miss the 2 ms by far.** Both regions synced to one disk, and reads hardly moved, so that disk is the first suspect. It has not been run on two.

An outage of an hour was not run. The simulation has one of 100 s, with the log kept and without.

## Wrong guesses

- *The gap begins at the cut.* Two of the first 40 seeds had a feed that lacked a change. A transaction that was decided before the cut and finished after it is finished again, at other versions,
  and a feed had shown the old ones. The gap now begins with the oldest lock that is held at the cut. `store.LocksAhead` finds that in entries that are not yet applied.
- *The fastest level of Zstandard always compresses.* It leaves a block with no match as it is. Random text crossed at full size until entropy coding was turned on for those.

## What is left

- While it fetches copies, the standby [keeps its old cut](standby-decisions.md), unless it has only one mirror of each group.
- A standby that misses the end of a parent's log copies each heir whole.
