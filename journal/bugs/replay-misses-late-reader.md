# A reader that saves after a replay is found only by the next one

This is about release 0.5.0. A replay now [writes only open conflicts](../replay-only-conflicts.md), and the trace still honours that release's sways.

A replay creates a payout that a bad premium had kept from being written. An edit had looked for it just before, and saves "not paid" just after. Nothing was open. The same went for a peek, a scan or a read set, and for any record that the replay changed and the trace had not flagged. A transaction's get is checked, so it was safe.

## The first two fixes

It was worse in two ways.

- **No later replay found the reader,** since a replay began only from open conflicts. It now also begins from the links of the earlier replays' resolves, unless those have been undone. So it calls the functions of those sets again, and acts only on a set with a late reader. At first it acted on all, and a function that had been changed or left out then altered what was settled.
- **A reader with no intent that committed during the replay was found, and then dropped.** Its set had been written, so no conflict was left to stay open. Its keys now get a flag: a resolve that keeps the value and declares a bad version, which the trace takes for a tainted repair. That is an ordinary conflict. A later replay passes through the flag if it can run the reader.

A flag cannot be written outside the token's prefixes. Nor does it open a conflict if the reader's own key is the only damaged one that led to the stray, though the report names that key.

## The trace now taints it

The version that the reader declares is clean to the trace, which has long passed it.

| Option | Verdict |
| --- | --- |
| Wait, and look once more | A read set never expires |
| Give the swayed versions a span | Spans only grow forwards, and a read of version 1 has none. A key's group is told which versions were read, and not when, so the result would depend on where steps begin |
| Check every declared read as it is written | Every write would pay for a call to another group |
| Have the follower write flags | A list would have to write before it answered, in nobody's name, and what was built on the reader before its flag would be missed |
| Give the trace the swayed versions, and taint their late readers as it does those of a gap's lost versions | Built. The others were not |

- **A sway** is a row that is written with the resolve: the wrong versions, the moments at which a scan saw them, and the set's witnesses. Only a change that commits after it is tainted, so the steps do not matter. A witness is the conflict's `because`, and its path goes on there.
- **Other rollbacks ask nobody.** A replay first writes a row beside the rollback's record, and its resolves commit above that. The driver of an ended rollback has its own group reach a step's end, and reads the row.
- **Only a transaction's first change declares an absent key.** So the driver looks those transactions up in the index of reads, and names them to all the groups.
- **The rollback still sleeps.** Each group checks the watcher's windows against its sways.

## What is left

- A resolve is never a late reader, since it declares old versions as a matter of course. So a repair by hand that read the old value is not flagged.
- It lists too much where it cannot tell: a lookup under the key's prefix, a read of a version that was right for a while, or a reader that saves after the replay was undone.
- Sways are kept for ever. Each node holds a rollback's in memory, and each group reads all its own for every window of the watcher. With 50,000, three nodes used about 0.16 of a core more, in one run on busy cores.
- By the code, a node remembers sways through a recovery that loses them. It may then flag a reader too many, until it restarts. That was not seen on real nodes.

Tests: those of `replay/late_test.go`, and `sim.TestALateReaderIsTaintedAfterASplitAndUnderEachLeader`. `replay.TestARepairThatIsALateReaderStaysOpen` shows the repair that is missed, and is expected to fail.
