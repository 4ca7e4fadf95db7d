# Incarnations

## Problem

A node was moved to another machine, took 40 writes there, and was moved back. Its old disk and its old mark agreed, so it voted,
and all 40 were gone. Nothing on that machine can know better, so the witness has to be its peers. Separately, five replicas with one
dead did not survive a reboot, as doubt needed an answer from every voter. Both were reproduced in the simulation first.

## The model

The model is plain Raft with the rules on top. It shared only the vector and the tally with the real code, and [now runs all of it](restart-machine.md). With all rules
on, 60,000 seeds for each of three and five replicas lost nothing. About a quarter of them changed the voters, and a sixth had a vouch.

| Switched off | First seed that loses an entry, with random steps only | With the adversary below |
| --- | --- | --- |
| Incarnations, three replicas (the release's rule) | 464 | 23 |
| Incarnations, five replicas | 581 | 0 |
| Only sound answers count towards a majority | 5,003 | 26 |
| A leader drops an older incarnation's acknowledgements | None in 200,000 | 16 |
| Only intact disks are vouched for | 205 | 31 |
| A poll covers changes of members under way | Not tried | None in 5,000 |

So the first model passed while it could not see the very case that crash vectors exist for. Two directed steps mended that: one has a node acknowledge
and forget at once, and one cuts off the holders of the last committed entry and has the rest elect.

The last rule is kept, though the model never needed it. A majority that leaves out the asker also meets every majority of the next membership,
which may be why. The model has no probes, no unsynced writes and no copies. The simulation covers those.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| One vector for a node, or one for each group | A node's would be smaller, but would need an argument of its own about who has synced it | For each group. It is part of the voter's state, so it is synced, polled and buried with the rest |
| How it travels | A digest, with an exchange when two differ, drops messages at each reboot and each join | Whole, on every message: 12 bytes for each node that has ever held the group. Equal vectors cost one comparison. Entries are never pruned, as a former member can return |
| Two copies of a disk take the same next number | | The low half is random. A replica that hears of a higher number for itself starts its doubt again |
| Taking back an acknowledgement | The library cannot reset a follower's progress. Removing and adding it would shrink the quorum for a moment | Step down, but only if that follower has acknowledged something uncommitted. After a reboot it seldom has |
| Leaving doubt with no election | It needs that same reset, unless the progress is still true | Done where it is: see [failover.md](failover.md) |

A response that waits for a sync carries the vector from when it was queued. With the newest one, a stale replica's vote would go out under its next incarnation.

## The second line of defence

After a crash, a replica knew nothing to be committed beyond its checkpoint, so it could not tell a contradiction from an ordinary conflict. Each log record now
carries the last applied entry, and a replica that has logged nothing for two ticks logs one more record. A busy replica pays no extra sync.

| On a contradiction | Verdict |
| --- | --- |
| Save the files and fetch the majority's copy, as for an altered history | It heals, but silently sides with whoever leads, and that may be the side that forgot |
| Stop the replica, and keep everything | Chosen. An operator can still choose either history |

A stopped replica's last entries would pin the shared log for ever, so they are logged again at each checkpoint. A vouch skips 1,000 terms, or
both sides would use the same terms for different entries. A copy has no entries to compare, so its source checks the caller's hash chain. The price is that a replica
whose history was altered, and which also needs a copy, now stops for an operator too.

What is left: after a vouch, the missing node has not heard of the new incarnation, and could form a majority with an older copy. That is found afterwards, not prevented.

## A failed sync

Dropping the frames past the mark would need the mark, and a container's restart loses it while the page cache survives. Only the last frame can have failed, so replay
always writes that one again in place. The simulated disk now drops what a failed sync covered, and without the fix a single replica lost five acknowledged writes.

## Vouching for all

In simulated time, one call brings three or five replicas back in 2.3 s, of which 2 s is the attempt to record it first. If a floor is on no disk, a second round makes it 4.5 s.
