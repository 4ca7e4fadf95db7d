# History on disk after growth

## The problem

An heir's history begins with all of its parent's. Growing from 3 nodes to 24 took 602 MB of history to 3,720. The aim was 1.5 times.

I expected the moves to be the cause. They were a third of it: the planner alone gave 1.9 copies for each one before. The rest was that **each heir copied its parent's open segments**,
and with 33 MB in a group, nearly all were open. That also [multiplied the disk in a deep split](bugs/deep-split-multiplies-disk.md).

## Choices

| Option | Verdict |
| --- | --- |
| Each heir rewrites its history without its siblings' changes | Only reasoned about. It alone could reach 1.0. But the chain hashes every byte, so a checkpoint or a backup from before the split would need all the heirs at once. No replica could be verified alone, and one lost group would void its siblings' evidence |
| The parent's history stays on three nodes, and heirs read it as an archive | Only reasoned about. It needs a second copy of the current records, and a second kind of placement and repair |
| Seal the parent's own open segments, and link them | A recovery may divide a group and then go on with it. Its replicas would be cut at different places |
| **Copy each open segment once, seal the copy, and link the heirs to it** | Chosen. Nothing is rewritten or dropped |
| **Keep a first group's heirs, its family, on the same nodes** | Chosen. A node has one copy for all of them |

A segment now also ends at a split, and a lost bundle is made again from a backup. So a backup's checkpoint lists each group's splits, and a restore seals at the same places.

## The planner

Copies of the first groups' history for each one before, and the moves that it took, with the planner alone. From 3 nodes to 24, each in a zone of its own:

| Rule | All join at once | Three at a time | Grown three at a time before, and gathered now |
| --- | --- | --- | --- |
| None | 1.89 in 35 | 3.56 in 101 | 3.56 |
| Balance within families first | 1.33 in 35 | 2.50 in 113 | 3.56 |
| And swaps that bring no family to a new node | 1.33 in 35 | 2.22 in 140 | 2.00 in 62 |
| And those that do, if each node is rid of one | 1.33 in 35 | 1.89 in 214 | 1.83 in 76 |
| **And by way of a third node, if the target has that group** | 1.33 in 35 | 1.67 in 223 | 1.33 in 99 |

- Swaps alone, with the old balance, gave 1.56 in 55.
- When nodes join over some seconds, gathering before each round of splits took about 60 moves, and only after the last about 78.
- A node cannot hold less than one family, so the least is a sixth of a first node's history on each: 1.33 on 24 nodes and 2.67 on 48. In three zones, six families share each zone's eight nodes, and the least is 2.0.
- Swaps copy whole groups, so a family counts only while its common history is over half of a group's. An archive ends that after `--keep-local`.

## Real processes

6 million changes of 30 bytes, on one machine. Each is one run.

| | History, MB | Times | The fullest node, MB |
| --- | --- | --- | --- |
| 3 nodes | 602 | | 201 |
| 24, before | 3,720 | 6.2 | 159 |
| 24, with no third node in swaps | 978 | 1.6 | 69 |
| 24 | 844 | 1.4 | 37 |
| 24 in three zones | 1,245 | **2.1, which misses the aim** | 70 |

Heirs that were made in format 2 are gathered too, but each keeps its own copy of the three segments that were open, up to 96 MiB.
