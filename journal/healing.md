# Voting before history has arrived

## Problem

An emptied replica copied all of its group's history before it voted: 8 hours after a year, by arithmetic. Meanwhile a group of three could not lose another node. With 100,000 records, a node
with 10 versions of each voted after 0.65 to 1.7 s, and with 100 versions after 2.3 s. A copy also listed every segment, carried every row of the index and the chain, and began its rows again after any break.

**The roofline.** Applying an entry reads nothing. So a vote needs only what the next entry is appended to: the heads, the tables and each column's open segment. That is a key and a version for each record, and
up to 96 MiB for each group.

## Options

The first three were reasoned, and only the choice was built.

| Question | Options | Chosen, and why |
| --- | --- | --- |
| When to vote | With the live state; before it | Before, and the live state comes next. Waiting protects nothing: the values are on their way at the same speed either way, and until they arrive a replica that waits is no more use as a copy of them. A majority with one healing replica always has a whole one |
| A read of what is missing | Fetch it from a peer, as from the archive; refuse it | Refuse it. The router already asks another replica after damage, and a peer's disk is nearer to the peer. The price is that a healing replica makes a poor leader, so it hands over |
| Where kits come from | The source raises its floor and sends the files; the receiver asks for them by version | By version. Kits never change, so any peer can answer, each finished part is kept, and the source's own floor and disk are untouched |
| Kits or history first | Always kits; by size | By size, from a sample of 64. At 10 versions all the missing history is smaller than the kits |
| The index's rows | Send the recent ones with the copy; send none | None. They are sorted by name, so the recent ones take a seek for each actor and run. An audit by index is refused until it starts after the copy |
| How rows resume | Export again and skip; keep the export alive | Keep it, with its last 12 MiB. Skipping reads the start again at each break. Rows of two checkpoints cannot be mixed, so neither way outlasts the source's process |
| A newcomer in a drain | Votes at once, beside the old voter; stays a learner | A learner, unless the old voter is lost. Four voters for hours would put two in one zone |

**A healing leader is shown as `healing`.** Programs written for the release wait until every replica is `leader` or `follower` before the next disk. A new field would not have stopped them.

**A copy must never take history away.** It replaces its receiver, so a healing source could have passed its gaps to the last whole replica. Both ends refuse that.

**A replica that is only behind** gets a sequel: it keeps its catalogs and old rows, and is sent what follows its last entry.

## Figures

`scripts/time_healing.py` times from the start of the process until the status shows all six replicas voting, and whole. Three idle nodes had 12 cores of a machine whose other cores were very busy, and one disk.
They held 100,000 of the drill's records.

| Seconds | 10 versions, 304 MB | 100 versions, 2,009 MB |
| --- | --- | --- |
| Votes, before (3 runs) | 0.65, 1.46, 1.68 | 2.28 to 2.33 |
| Votes, now (5 runs) | 0.64 to 0.79, median 0.69 | 0.60 to 0.75, median 0.67 |
| Has the live state too, by its log | not fetched | about 0.6 later |
| Whole, now | 0.83 to 1.02 | 3.9 to 4.4; in seven other runs 2.5 to 3.6 |

- With only 1 or 2 s between runs, the smaller cluster often took 1.2 to 1.7 s, on both builds. One or two groups then began their copies late, most likely after a split election.
- **Being whole takes longer than it did**, by a tenth to a quarter in runs that followed each other. It now includes 237 MB of kits.
- Under the drill at an offered 40,000 changes a second on six cores, which that machine could not sustain, the node voted after 3.0 and 4.9 s, and was whole after 20 and 15. A restart after a kill took
  1.8 to 3.0 s in four runs, and 0.2 s when idle.

With one segment for each block, a node held 946,513 segments, in memory-backed files. It followed again 0.19 to 0.44 s after a restart, with 67 open files and 214 MB resident. Reading all of history
kept it at 4,163 files. Emptied, it voted after 1.45 s on the busy cores, and was whole after 281 s.

## What went wrong

- A move lasts until its newcomer is whole, and a node takes two at once. So a lost node's third group would have waited hours for a vote. A move whose newcomer votes now counts as no copy.
- Old rows came a segment's worth at a time. With segments of one byte that was a row for each request and each table, and the node above had not finished them after two minutes.
- A copy's live state carried the source's proof, a place in the hash chain that could lie in the missing part. It now gets the copy's own end.

## Next

- Index and chain rows stay in Pebble, at about 2.5 bytes a change, even for archived history. They no longer delay a vote, but they delay being whole. They belong in the bundle of their change records.
- A copy that repairs damage still lists every local segment and carries all rows, and its replica does not vote meanwhile. A bad sealed segment could be fetched as a missing one is.
- With an archive, the live state up to the floor is still part of the first copy, and starts again if either process does.
- Installing a sequel lists the group's folder, with checkpoints held up.
