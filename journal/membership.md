# Membership

## Problem

The layout was fixed at `init`. Nodes had to join, leave and be replaced, and the restart rule had only been
argued for fixed members: "every other member answers" says nothing about a disk that remembers the wrong members, or
about a member that is dead for good. All options below were reasoned about, and only the chosen ones were built.

## Who decides the members

| Option | Verdict |
| --- | --- |
| The control group decides, and groups obey | A group's safety would depend on every replica hearing the same layout in time |
| Each group's log decides, and the layout is a wish | Chosen. A stale or lost layout can only delay things |

Changes are single steps: learner, voter, then removal. Joint consensus would avoid the moment with four voters, which lasts
about 50 ms, at the price of two sets of voters in every argument below. Adding before removing means a group of three never has two.

## A new replica is a lost disk

A node that is told to hold a group cannot know that it never held it before. Starting it as an honest, empty voter is unsafe.
Starting it doubtful and polling everyone never ends when the node that it replaces is dead, and deposes the leader on each move.

An invitation from the leader was the first idea. It fails if the invitation is delayed past a lost disk. So
the request comes from the new replica instead: the nonce of its poll is a ticket, the leader writes the ticket into the membership
that seats it, and a committed membership with that ticket ends the doubt. The ticket lives only in memory. A learner that reboots has
another, and the leader removes and seats it again, which costs two entries and keeps the files that it has copied.

## Excusing former voters

A doubtful replica D must not wait for a removed voter B. But suppose that B campaigns, not knowing that it was removed,
with the vote that D has forgotten. Another voter A answers D's poll and only then votes for B. D takes a term below B's, and helps
a second leader to commit.

| Option | Verdict |
| --- | --- |
| Poll the previous membership too | Every reboot after a replacement would wait for the dead node |
| A voter whose log removes it does not campaign | It may hold the only copy of that entry, and then refuse all others its vote |
| Jump the term by a million | Unlikely is not impossible |
| The poll carries the committed membership. The answerer stores it first, and from then on refuses former voters | Chosen |

A vote request carries the index of the candidate's membership, so that a voter that is newer than the answerer knows is not refused too.

A tombstone or a missing replica never counts as an answer. Otherwise an old disk and two former members with empty disks
would found the group again. What is left: if those two also fall back to a layout from before they left, and all three are cut off
from every node that knows better, they cannot be told from a group that has lost two disks.

## The commit index after all

The library changes members when an entry is applied, and we keep no commit index. So a restarted replica could campaign with
members from its checkpoint, several changes behind its own log. It now takes all but the last logged change to be committed, and the
newest committed membership is part of its voting state.

## Dropping on the layout's word

Dropping a replica when it applies its own removal can strand the others: they may not know that the entry is committed, and need its
vote. It stays until the control group has seen the move end. A layout older than the replica's own membership drops nothing.

## What the simulation found

No run gave a wrong answer. All the faults were moves that never ended.

| Seen in | Cause |
| --- | --- |
| About 30 of the first 100 seeds | A replica that had lost its seat believed in its leader for ever, as Raft's timer does not fire on a non-voter. So it never asked for a new seat |
| 4 of the next 100 | A node whose disk had once been full was never probed as a learner, so it stayed "full" |
| 1 of 120 | A removed node asked one random node a time for news, and kept drawing itself |
| 2 of 231 | A stop waited 20 s for an operator's request to be recorded |

After those, 499 of 500 seeds passed, and one met the script's 20 s limit on a loaded machine. Of four bugs planted in the
rule, the scenarios caught two. Counting a tombstone and accepting any ticket got through, so the poll now has direct tests. The
refusal of former voters has only such a test: no simulated run is known to need it.

The planner first spread hot groups by total weight, and left two on one node with no single move that helped. They are now
spread among themselves first.

## Late requests

Amendments were repeated after a lost reply, on the belief that setting a state twice is harmless. It is not if another request
comes between. In simulation a stalled drain arrived seconds after an undrain, and emptied the node again; a removal would have been final.

The control group now keeps a row for each granted request, named by the caller's idempotency key and what it asks. Two other
options were only reasoned about. Not repeating would show operators `outcome_unknown` at every election. A condition on the layout's
version would not cover a client's repeat through another node, nor a request that changed nothing. A late join needs no fence: its name is never used again.

## Measurements

These are from one shared 32-core AMD EPYC machine at a load average of 40 to 120, so no latency is worth quoting.

| Run | Result |
| --- | --- |
| `local up --nodes 100 --zones 3`, 16 MiB caches, `GOMAXPROCS=2` | Ready in 7.4 s |
| The same, idle | 5% of a core and 73 MiB for the median node, and 13% on the control group's leader. Median 4 peers, at most 12 |
| The drill at 2,000 changes a second, while 20 nodes join and 2 are removed | No violation. Each removal took about 2.5 s |
| The drill at 20,000 a second on 3 nodes, which are doubled, restarted in turn, and one removed | No violation. The doubling moved about 1.2 GiB in 13 s, and the removal took 6.8 s |
| `BenchmarkThousandNodes` | One plan takes 6 ms, and 200 ms with a third of the nodes dead |

The idle nodes had about 200 sockets each. The sign-in policy's fallback asked every group's leader at start, and would have done so each
second while its shard was down. It now asks 24.

## Not done

- **Splitting groups.** [A restore divides them](more-groups.md), but nothing does while they serve.
- **Voting before the history has arrived.** A learner copies everything first, so a group with a year of history runs one replica short for as long as that takes.
- **Founding a new control group** after it has lost its majority for good.
