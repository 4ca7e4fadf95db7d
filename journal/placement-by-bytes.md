# Placement by bytes

## The problem

The planner evened out counts of groups, and knew of a disk only whether it was nearly full. So the smallest disks set the cluster's capacity,
[heirs returned to disks that were about to fill](bugs/heirs-return-to-nearly-full-disks.md), and a copy found out that it did not fit by filling its disk.

## The options

Only the first and the last were built.

| Rule | Result |
| --- | --- |
| Counts alone | In the planner's model, with half of the disks 2.9 to 9.3 times as large as the rest, the first is full with 18% to 47% of all space used |
| Counts, and ask whether the group fits | The heirs did fit. Nothing would leave a disk that fills later |
| Always even out the share that is free | Load follows counts, so large disks would have busy cores from the first day. A move copies a whole history, and other programs' files would cause moves on disks with room to spare |
| Counts while there is room, and bytes above a mark | 81% to 92% in the same 20 models, after 18 to 30 copies. The small disks began with 36 replicas |

## Why it settles

One test decides every move that can wait: the target must end 10 points under 80%, or under the source if that is fuller. So no such move makes the fullest disks fuller,
and noise of under 10 points reverses none. Repairs and zones come first, and ask only that the group fits.

- **Fill leaves out other programs' files.** By the share of the whole disk, a small cluster on a large, mostly used disk would never be balanced. The node's own log counts as such files.
- **Doubt counts against a move.** A node sends its replicas' sizes with its free space, so a late pulse still adds up. A source is credited with what is leaving it, and taken at its emptiest
  of five seconds. A target is charged with copies and backlogs to come, and taken at its fullest.
- **A shared filesystem is named,** by the boot's ID and the device. Its nodes measure it at different moments, and would otherwise look unequal. Where sharing cannot be seen,
  as with two datasets of one pool, the five seconds hide that, but two copies at once may count on the same room.
- **A spent follower goes to any disk that fits,** as it adds nothing to a majority where it is. It does not go to a zone that has a replica already: two there could commit alone, and be lost together.

## On processes

Six nodes in three zones, with 12 groups. Each zone had a tmpfs of 150 MiB and one of 1,500 MiB. `recant drill --rate 3000 --duration 120s` ran on the same three cores of a busy machine,
so its waits say nothing, and it missed those gates with no move too. The builds took turns, with seeds 1 to 3.

| | By count | By bytes |
| --- | --- | --- |
| The drill | Failed 3 of 3, with writes refused | Ended 3 of 3, with every answer right and no work dropped |
| Changes a second | | 2,807; 2,859; 3,021 |
| Least free space, against a reserve of 15 MiB | 10 MiB | 23 MiB |
| Copies, and those back to a node that the group had left | 0 | 12 and 0 in each run |

With 400 MiB in place of 150, no disk passed the mark and nothing moved.

## A wrong guess

Facts that change every second seemed free. But each change of facts committed an empty entry in the control group, and a test of an idle cluster failed. A plan that changes nothing is now not committed.

## Limits

- Heirs share files, so moving one frees less than its size. The planner goes on until the disk is relieved.
- A log on a volume of its own is not weighed, as no move would free it.
