# Jobs' small parts linger

## The problem

On 48 nodes, a job's 500 keys fall on nearly all 96 groups, about five on each. Each part was proposed at once, and took three syncs: 0.5 for a change, against 0.02 on three nodes. The aim was 0.15.
Every node has a share of every batch, so the least for a batch that comes alone is 48 syncs, or 0.096 a change.

## The design

From 12 nodes on, a part of at most 16 keys waits for a 16 ms beat on the agreed time. Its append says so, in a field that Raft does not use, and each node syncs 4 ms after that beat.
Any other proposal of the group, or sync of the node, goes as before and takes the parts along. So a person's save never waits for one, and neither does a barrier, which no longer shares a lingering entry.
Rollbacks' own writes do not linger, as an undo has many rounds on end. Neither does anything before format 3.

## Figures

48 nodes ran as processes on ten busy cores, with their data in memory, for 3 or 4 s a figure. Syncs are the log's, net of an idle cluster's. Each cell has the runs in order.

| Jobs' changes a second | Syncs for a change, before | Lingering | A batch's median, before, ms | Lingering |
| --- | --- | --- | --- | --- |
| 3,000 | 0.53; 0.54; 0.60 | 0.22; 0.25; 0.23 | 17; 21; 21 | 26; 30; 28 |
| 10,000 | 0.42; 0.45 | 0.13; 0.14 | 18; 18 | 28; 28 |
| 16 jobs flat out | 0.20; 0.21; 0.21 | 0.08; 0.09; 0.09 | 83; 103; 92 | 74; 86; 90 |

Flat out, the cluster carried 92, 76 and 83 thousand a second before, and 103, 90 and 87 after. Packets fell by 10 to 25%. Single saves alone took 0.73 ms either way, in one pair.

**The aim is missed at 3,000 a second.** Batches are then 167 ms apart, and a replica that has been quiet for 100 ms logs its commit, which is a second sync for each batch. That record is how a node
later knows that [a recovery](recovery.md) has lost a committed entry, so we did not delay it.

**It costs** a job about 10 ms a batch on a cluster with time to spare. One job that sends one batch at a time is then a third slower.

## What failed

- **A beat of 32 ms** gave 0.25 at 3,000 a second and 0.09 flat out, for a median of 43 ms.
- **Syncing at the next multiple of 4 ms.** Nodes' clocks differ by their doubt, so some entries came just before the beat and got a sync of their own. The simulation showed 73 to 89 syncs where 60 would do. Only the last run in each cell has the cure.
- **Holding the sync of any entry that comes on the beat** needs no mark, but would hold up some people's saves. It was not built.
