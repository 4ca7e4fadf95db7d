# Spreading the groups that a lost node led

## The problem

With one zone of three cut off, nine machines with 72 groups carried 39% of their peak. The six that were left led from 57 to 114 shards: two had doubled, and two had taken none.
Followers take turns to campaign in the layout's order, which would be even, but the one with the longer log wins. After a cut that is probably the same node for all the groups on a link.
A job's batch waits for its slowest node, so the busiest sets the pace. The loss of one node has a second cause: only its neighbours hold its groups, so they lead half as much again.

## Options

| Option | Verdict |
| --- | --- |
| Prefer the first live replica in the layout's order | Even for a zone's loss in a cluster as it was founded. It does nothing for one node's loss, or after growth. Not built |
| Scatter the replicas, so that a node has more neighbours | A prototype was even, and carried 14% less, with more peers |
| Each leader passes a group to a follower that leads two fewer | A prototype gave 85 to 86 shards on the nine machines. It acts on what it hears of its neighbours alone, so it can stop on a slope, and it competes with preferred leaders that ask for their groups back |
| Reorder each group's replicas in the layout | No new field, but the usual order is lost, and the planner's own balance need not find it again |
| **The planner names other leaders, in `Layout.Relief`** | One view, so no two nodes disagree, and a pure function. The usual request to lead does the rest, with all its checks of fitness. It needs format 5 and the control group |

## How the handovers stay few

- It starts from the leaders that were elected. If those are even, the layout does not change.
- A step takes one group from each of the busiest nodes, along a shortest chain of at most three handovers. If one of them cannot be relieved, the step is dropped.
- It waits while any other node has missed a pulse, so a zone counts as one loss.
- A node that returns may ask for its own groups at once. The chains are undone only once it leads half of them, so its neighbours are not burdened while it catches up. [Other chains stand](bugs/one-return-moves-leaders-everywhere.md).

A wrong guess: that the layout could forget a returning node once no group had another leader. It then counted as leading its groups, and the next plan differed. A test on random clusters found that.

## What it gains by itself

The planner's tests give these counts for nine nodes and 72 groups. The least possible is 12 for a zone, and 9 for a node.

| Lost | The busiest node's groups, as elected | After relief | Handovers, at most |
| --- | --- | --- | --- |
| A zone, with every election going one way | 16 | 12 | 12 |
| One node | 12 | 9 | 16 |

In the simulation, five nodes are even within 6 s of a kill, and within 6 s of the return.

With two groups for each node, the default, one node's loss cannot be evened at all. Its gain in changes a second has not been measured.

## What is left

A leader whose followers commit ahead of its disk for 300 ms hands over at once, and asks back 20 s later. On 72 busy machines most changes of leader seemed to be of that kind, and each cost a rollback's trace a step.
It now [waits 2 s](shares-of-leaders.md), as that costs people's saves nothing while the followers commit.
