# The marks of conflicts on every replica

## The problem

Only a leader had its group's marks. A new one read them back, and meanwhile each read looked its keys up in every rollback's conflict index.
As three nodes grew to nine amid undos, saves' p99 was 685 to 1,474 ms. A build that skipped the look-ups, and so gave wrong answers, had 72 to 141.

## Options

| Option | Verdict |
| --- | --- |
| The old leader sends its marks at a handover | Nothing for a failover, and a new message. Not built |
| Followers read an index again whenever it has changed | A trace saves every second or so, and each reading costs the whole index. Not built |
| Followers keep a filter of the keys that may be open | Busy keys are the likeliest to be open, so the look-ups would remain. Not built |
| **Every replica follows the rows that it applies** | Nothing new is stored or sent. The leader uses the same path, so the trace no longer tells the marks anything |

## How it works

- `store/rowfeed` queues a row in the step that shows it to readers. A copy, or 64 MiB of waiting rows, breaks the feed, and the replica starts again.
- `marks.Source` holds a save's spans back until its checkpoint. They come in any order, and a save may be cut short. A resolve counts at once.
- A leader's save waits for its own feed, so no list shows a conflict before reads do. A new leader first waits for the rows of earlier terms.
- **Heirs share their parent's marks**, as their keys are disjoint. A copy would take time and memory at the worst moment, and a mark has only its key's hash, so it cannot be divided. After a minute each heir reads its own.
- **Followers use only the first half of the room.** Otherwise three replicas' marks would push out a leader's, whose reads would be slow all the time to spare them a slow second.

The trace's model test now gets its marks this way, through its failed saves, splits and lost leaders.

A wrong guess: that only spans and resolves change marks. A recovery that loses a rollback's record withdraws them all, by one row. An existing test of recoveries found it.

## What it gains by itself

In the simulation a failover, a failback, a copy and two splits look up no mark, and no run of `scripts/weather.py` counted one.

It was timed only together with [the jobs' share](strain.md#the-runs), which probably matters little at this rate. Growth at 15,000 changes a second, two checked runs each, in ms:

| | Before | After |
| --- | --- | --- |
| Saves' p99 in the worst 10 s | 366; 218 | 103; **362** |
| The same in the worst second | 483; 385 | 186; 469 |
| Reads' p99 in the worst 10 s | 38; 25 | 14; 22 |
| A job's chunk, p99 | 1,986; 1,082 | 315; 524 |

**The aim of 150 ms held in one run of two.** Each run has one bad second, late on, about when the groups split. With no look-ups, its cause is another, and is not known.
A split took up to 160 ms on a node of one core, and an heir begins with no cached heads.

The price is up to three times the memory for marks, and that followers decode each save.

## What is next

- **Reads from followers.** `kept.current` gives a follower's marks once they have all that it has applied. Only a leader knows of `outdated` rollbacks, which matter just after an upgrade from 0.1.0.
- A new leader still reads `rollback/watch`'s index back, in the background. No caller waits for that.
