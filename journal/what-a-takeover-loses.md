# Naming all that a takeover loses

## The problem

Testers showed two ways in which the side that a takeover gives up escaped notice. It [served on past the gap](bugs/writes-after-takeover-lie-past-gap.md), or it had
[begun an epoch of its own](bugs/takeover-never-fences-vouched-region.md) that the standby never heard of. The new side cannot know of either.

## Versions past the gap

| Option | Verdict |
| --- | --- |
| Widen the gap when a fenced disk returns | It was there already, and does nothing for a region that is lost for good, or after a restore |
| Put the epoch in read sets | It would catch scans too. But programs also declare bare versions, and a restored cluster's sets are older than any mark |
| Put the epoch in each version's low bits | Versions tick by one nanosecond, and the old side already uses every value |
| Look each declared read up before the save | A call to another group on the path of every save |
| Look it up in the gap's trace (chosen) | Exact, and off the callers' path. It lasts for good, since nothing says when the old side has stopped |

Only the last was built. A trace reads ahead by up to 16,384 changes, asks each group once for the batch, and then reads those changes again. A version that is its key's newest is found with no read of history.

At first the window that all resting rollbacks share marked any read past the gap as possibly lost, so the gap's trace read every window again. Now that window asks once, and is marked only if a version is missing or the question fails.
These are the three nodes' µs of CPU for a change after a takeover, with 400,000 small changes that each declare one read. The machine was overloaded with other work, and runs took turns.

| | Before the fix | With it |
| --- | --- | --- |
| Every window read again | 27, 39, 45; 36, 43, 45 | 37, 51, 47; 41, 44, 46 |
| One question for each window | 42, 39, 41 | 36, 40, 40 |

A horizon was weighed: stop looking once every fenced node is back or removed. A removed node can still run, and a restore has no such moment, so it would have been a silent bound.

Each lost read must be listed once. An epoch's first trace has its own gaps and all time after them, until a later epoch's gaps begin. Later traces of the epoch leave that out. They may do so only if the first has looked from its start,
which one from format 5 has not. So the finalize notes the last epoch that has a gap, and those epochs stay as they were.

## Epochs that have parted

The rule had been that epochs form a tree, and that only a descendant fences. [An earlier bug](bugs/region-lost-amid-switch-is-not-fenced.md) was mended so as to keep it. That cannot work here: the vouch needs no standby, and the takeover no serving node.

| Option | Verdict |
| --- | --- |
| Refuse a vouch while the standby is down | It would keep a sound region from serving |
| Let the later stamp win | An old region that is vouched for after the takeover would fence the new one |
| Let the side with a takeover win (chosen) | That operator has given the whole region up. Each node can tell from the two layouts, so no message changes |

**A wrong guess:** that fencing was all. Both epochs can be number 1, and cursors, terms and the choice of the sign-in policy all went by the number. A cursor now carries its recovery's stamp, and going back to overruled disks skips a number.
Another was that a feed's cursor outlives a restore, and needs the same care. It is bound to its cluster, and refused.
