# A leader with no kits

**The problem.** A follower keeps kits only from about 30 versions a record. So on younger data a new leader has none, and [on nine slow machines](cold-on-nine-machines.md#the-runs), where groups moved often, a change made 3.3 reads in place of 1.9.

## What it really read

A scratch build counted each read of the disk by its caller. Three nodes of two cores had a million records aged twice, 24 groups, 700 MB each and `--cache 128MiB`. They were offered 36,000 changes a second, and one was killed.
Each column is 5 s of one run, and answers were not checked. In the second, other work filled the disk for 10 s after the kill.

| Reads for a change | Before the kill | 15 s after | Now: before | 15 s after |
| --- | --- | --- | --- | --- |
| Jobs' and people's values | 1.51 | 1.39 | 1.31 | 1.47 |
| Filling the inherited groups' gaps | 0 | 0.16 | 0 | 0 |
| Following the changes | 0.13 | 0.05 | 0.02 | 0.04 |
| Audits, the export, heads and the rest | 0.21 | 0.46 | 0.16 | 0.28 |
| **All** | **1.85** | **2.06** | **1.49** | **1.79** |

**So we thought that kits hardly mattered,** until the run [at full size](#at-full-size). In the small copy, revisions are few enough to be in the page cache, which leaves one read for the copy.
The staff's reads do not fall with the rate, so at 47,700 carried of 120,000 they alone explain about 0.55 of the 1.4 more. What a new leader did badly was the rest:

- It built kits for all its new groups' keys at once, a read for each, when it had most to do. That spares one read later at best, and nothing if the group goes back to its leader.
- Each group followed history on a goroutine of its own, and a person's copy went through the page cache and a helper thread.
- A copy was read again for the kit of the edit that followed, though it was cached.

## The options

| Option | Gain | Cost | |
| --- | --- | --- | --- |
| Followers build a kit for every change | 7% more carried with a zone cut off | Twice the reads and 1.7 times the writes, all day, and three sets of kits on disk | Measured once on nine machines, with 0.4.0 |
| The leader sends its kits with the changes | The same, with no reads | About 2 KB more sent and 4 written for a change, and both are over their limits | Reasoned |
| The old leader sends its kits before it hands over | Only planned moves | 135 GB for one of Harbor's groups | Reasoned |
| Followers keep kits with no copies, which they could afford from about 13 versions | [1.9 reads in place of 3.4](live-state.md#what-was-built), from there to 30 versions | A read for each change on each follower | Reasoned. It is the next step, if such data matters |
| Move no cold group for speed | None are cold | A slow node sets the pace, and a zone's loss is as before | Reasoned |
| **Make history cheap to follow, and put the filling off** | The table above | A new leader's values that are only read stay slower for 10 minutes | Built |

A wave now takes each step through history for all of a node's groups at once, and then asks for all copies, named or not, in one system call.
So **a new leader still starts with no kits** on young data. With 15 versions a record and revisions that outgrow the page cache, a value takes it 3.4 reads until it is edited.

## At full size

`large` had 3.7 million records aged four times, on six cores and one disk, in [the runs that took turns](passing-values.md#at-full-size). These are the 10 s after one node of three was killed, with 36,000 offered.

| | `5b7ec57c` | With all of these changes |
| --- | --- | --- |
| Changes a second | 14,000; 12,400; 13,600 | 22,400; 17,300; 23,500 |
| Reads for a change | 3.6; 3.9; 3.1 | 2.05; 2.3; 2.0 |
| µs | 272; 303; 281 | 170; 221; 161 |
| KB written | 4.1; 4.3; 3.0 | 2.8; 3.0; 2.8 |

## When a sweep runs

A sweep lists every head of its group. [At full size](undo-at-full-size.md) a group has 14 million, and that took 12% of the servers' time. We did not find which of these two set it off, and changed both. Neither has run at that size.

- A follower listed them every 5 minutes, to learn again that it could not afford their kits. It now waits until its spare bytes would do, or have doubled.
- A leader sweeps once it has added a sixth of its files' bytes. With few kits that is every 16 MB, so it now also waits for 32 bytes a head.

A sweep rewrites the emptiest parts until the garbage fits in the spare bytes, in a quarter of the wanted kits, or in the size of the copies that they leave out, whichever is most.
It also rewrites any part of which less than 25% is wanted, or 40% if kits hold all copies, or 90% in a group that has gone quiet. A folder with no live state opens at once, and its first sweep starts 30 s later.

In the same profiles Pebble's compactions took 23%, just after a billion changes at full speed. That was not looked into.
