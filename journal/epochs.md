# Applying a recovery: frozen hosts, epochs and fences

[recovery](recovery.md) says how a plan is made. This page says how nodes carry it out.

## The problem

A vouch had each replica override Raft on its own view, while it ran, and the disks that it overrode could come back.
So layouts had branches, terms followed the clock, parents made heirs late, and stand-ins had rules of their own.
That caused 26 of the last 85 bugs, and left nine known issues.

## Where the plan is applied

| Option | Verdict |
| --- | --- |
| On running replicas, as a vouch was | Every rule must hold while Raft, moves and splits go on. That was the problem |
| Restart the node in its process, and rewrite the files before it opens them | Not built. All nodes would lose the agreed time at once, and their caches, and the operator's call would be cut off |
| Freeze the host, which its groups take for a crash, and apply the plan in place | Chosen. A start with a stored plan runs the same code, so a crash needs no other |

A plan gives each group one entry, which names the new voters. Replicas that lack the chosen log take that entry as their floor, a rule
that old disks needed anyway. Raft has no change that leads from any voters to any others, so a replica starts Raft anew once it has applied the entry.

## Keeping epochs apart

The epoch is part of the protocol names in the TLS handshake. A field in each message was the other option: it needs a check in every
handler, and release 0.2.0 would have had to understand it. The handshake keeps that release out with no code.

Each term begins with its epoch's number. So data says by itself which epoch it is from, even on a volume that is put back alone. And a term that a client
got from the old side, as a witness's word or with its turn to edit, can never match one of the new.

## What a fenced disk may delete

| Option | Verdict |
| --- | --- |
| Compare its log with the plan's | It needs every plan since the disk's epoch, and trusts terms where they may be what went wrong. Nor does it show that anyone still has the history |
| Compare hash chains with a whole, confirmed leader of each shard | Chosen. It is the same across any number of epochs and splits, and for a contradiction within one |

So a fenced node deletes nothing until the cluster serves again. It stays up meanwhile, and can be recovered from.
Its log's tail has to be applied to be read. So the node stops for the salvage, and closes its store with no checkpoint.

## Wrong guesses

- **A nonce was thought enough to tell the frozen disk from an older copy.** A copy that is taken during the freeze has it too, would follow the plan again, and would vote
  having forgotten what it acknowledged. The freeze now also notes the log's lineage. If that has changed, as after any reboot, the replicas begin in doubt.
- **Empty voters were first marked as having lost writes.** A source that then rebooted before they had their copies left the group waiting for a second recovery. They have lost nothing in the new epoch.
- **A commit waited for its answer.** A machine that loses power closes no connection, so the operator's call took 20 s. It is now sent again after 2 s.
- **A tail that is not known to be committed was taken for unacknowledged.** [It may be either](bugs/acknowledged-tail-leaves-no-gap.md).
- **A fenced disk was to give nothing.** If the only survivor was healing, its shards then stayed unreadable beside a whole disk, which waited for them for ever. A healing replica now asks fenced nodes too.
- **The newest layout that any node knew to be committed seemed enough.** A setting that was acknowledged 10 ms before a power cut was lost in a true vouch. The plan now starts from the end of the control group's best log.
- **Tombstones seemed harmless.** One from an earlier epoch would spread that epoch's incarnations, and put every member in doubt. They are dropped.

## Costs

- A node that was only down during a recovery must fill again.
- A contradiction in one group stops the whole node, where it stopped one replica.
- A fenced node lends no clock. A node that is alone beside fenced ones may need `--trust-clock`.
