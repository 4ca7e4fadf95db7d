# Reboots beside a node that has long been down

## Problem

A rebooted replica cannot tell its disk from an older copy, so it asks both others what it may have promised. With one of three dead, any reboot stopped the cluster until an operator
stepped in. So did every restart of a container, which loses the boot mark. On real processes, release 0.2.0 had served nothing 25 s after such a restart.

## No free cure

Call the nodes A, B and C. C is down, B loses touch with A, and later A is back with no mark. B cannot tell a reboot from this: C returned and committed writes with A, C died again, and A got an old disk.
So if B's word alone is to end A's doubt, A and C must be unable to commit without B. The same holds with A and B exchanged. Whatever covers a crash of either therefore keeps C from taking the place of either.

## Options

| Option | Covers | Price |
| --- | --- | --- |
| End a poll on one answer once the third has long been silent | Everything | Unsafe. The model loses an entry at seed 2 |
| Note that the third is away, and still count it when it returns | Everything | Unsafe, as above. Seed 53 |
| A ticket that a node leaves with a peer as it stops | Clean stops only | Smaller, but a crash or a power cut still needs an operator. Not built |
| A lease, after which A and C may go on without B | Reboots that are shorter than the lease | A paused machine's clock would decide whether a write is kept. Not built |
| Make the third a learner, and promote it as any other | Everything | It has no vote until it has caught up. That took 4.9 to 6.4 s below, and grows with the data. Not built |
| **Take its vote, and give that back on hearing it** | Everything | It has no vote until it has been heard while both others are up: 1.3 to 1.7 s from the start of its process |

The last needs no new rule for doubt. It is two ordinary changes of members, and a field that says whose seat is kept.

## Keeping the price small

- The vote goes after 45 s, which leaves slack within the minute that was asked for. A shorter outage costs nothing.
- Neither of the others may hear the node. Going by the leader alone, one broken link and the leader's death stopped the group.
- It comes back in one entry, as soon as either hears the node. A majority is two with or without it, so it need not catch up first.
- If the second casualty is lost for good, an empty disk or a stand-in in its place fills from the survivor, which has every write [unless it has rebooted since](bugs/away-stand-in-loses-silently.md). The node that was away [must be back](bugs/two-sides-recover-with-no-gap.md) for that.

What remains is a real loss. If C has been down for over 45 s, B then fails, and C returns before B, the group waits for B. It used to serve.

Groups do this even where a spare node will take the seat after five minutes. The rule helps when a node is lost and another reboots before then, and hurts when a node is lost during another's long
reboot. The first window is never the shorter. Shards with five replicas are left alone, unlike [the control group](bugs/five-control-seats-need-a-vouch.md): they outlast one death and a reboot as they are, and with two votes gone a write would reach only two disks.

## A second look

Three more ways to let A and C serve without B were reasoned through. Each comes down to the planted error in which a node that is away still counts, with which the model loses an entry.

| Idea | Why it fails |
| --- | --- |
| Only if neither A nor C has rebooted | The harm comes later, when A gets an old disk and meets B. Neither then has any trace of C's return |
| A and C first record that B is away | On those two disks, of which one is then old and the other out of reach |
| Name one of the two beforehand, who alone may go on with C | Safe, but that one's reboot needs C again. It covers half of each case, and no power cut |

A recovery does let A and C go on, because the operator undertakes that B has stopped.

## The model

Leaders set any voter aside and reseat it at any moment, amid old disks, stale marks and moves. 20,000 seeds lost nothing, and in 4,839 of them a disk that was known to be old ended its doubt on one answer.

| Planted error | First seed that fails |
| --- | --- |
| The vote is taken in one step, with no joint membership | 216 |
| Answers leave out a change of members that is not yet committed | 94 |

Raft allows the single step. But a node can leave a machine with that entry logged and not known to be committed, end its doubt elsewhere on one answer, and go back. It then makes a majority with the third, which has heard of no later incarnation.
The second error took 4,815 seeds until the model had a step that aims at it.

## Measured

Three processes and the quick drill shared four cores, at 5,000 changes a second. Other work kept the machine's load average at 100 to 200. One node was killed, and a minute later the others were restarted with their marks deleted.
The times run from the start of the process until every group, the control group too, had a leader, and 60 new keys had been written with a token.

| Seconds | Run 1 | Run 2 | Run 3 | 0.2.0, once |
| --- | --- | --- | --- | --- |
| One is killed | 1.25 | 1.23 | 1.43 | Over 25 |
| One stops cleanly | 1.06 | 2.34 | 1.24 | |
| Both are killed | 3.08 | 3.44 | 3.27 | |
| The third starts, until all seven groups have given its vote back | 1.25 | 1.30 | 1.65 | |
| Until it follows in every group with shards | 4.89 | 5.73 | 6.37 | |

The drill found no wrong answer in any of the three. The outages put its worst p99 for saves at 3.2 to 3.9 s, and two runs dropped 2,000 and 4,000 changes of offered work.

## A wrong guess

The first version also gave the vote back when a disk was nearly full, lest there be no room for that entry later. Its test passed without the rule, as a full follower takes changes of members. The rule went.
