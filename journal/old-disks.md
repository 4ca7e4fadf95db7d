# An old disk never votes

## Problem

A replica that comes back with a restored or empty disk has forgotten votes and entries that it
acknowledged. The starting design's rule (mark, doubt, poll everyone, term plus one, floor) is kept. These
are the places where building it forced a decision. All were found by reasoning, before any run.

## The poll's answer waits for the answerer's sync

The rule counts unsynced entries in a log's end, because a leader sends before it syncs and may commit
on a forgotten acknowledgement. Taken literally that can deadlock: A takes a floor from B's unsynced
tail, B loses power, B polls and inherits the floor from A, and now two of three refuse to vote for any
log that exists. Sending the answer through the log's queue, after those entries, means a floor is
always on some disk.

## A lineage in place of a start ID

With a new ID at every start, a crash between writing it to the log and to the mark needs a "previous ID"
case. A lineage changes only when the node starts doubtful, and the frame sequence runs on across
restarts, so the whole test is one comparison. A crash in between merely doubts twice.

## A damaged log is an old disk

The log does not try to tell a torn tail from damage. Both end the replay. If anything acknowledged was lost,
the log falls short of the mark, and the same rule repairs it.

## The commit index is not stored

It now is, with a lag: see [incarnations.md](incarnations.md). The first reasoning was this.

It would need a write of its own or lag anyway. A restarted replica begins at its store's checkpoint and
learns the rest from the leader. The cost is that a node restarted while cut off answers for a somewhat
older past than before. Changes of members needed one exception, which [membership.md](membership.md) gives.

## A last line of defence

Raft's library panics if a heartbeat commits past the log's end. That can only mean the disk is older
than the mark says (a wrong vouch, or a machine restored with its memory), so the replica turns doubtful.
