# The restart rules as a state machine

## Problem

The rules for doubt, polls, floors, incarnations and the census were methods of the replica, which needs a store, a log and a network.
The model shared only the crash vector and the tally with them, and wrote the rest again. So it checked a copy, and the copy had drifted.
It had no notion of a disk that is known to be old, which is where [the silent refill](bugs/silent-refill.md) was.

## Options

| Option | Result |
| --- | --- |
| Run real replicas in the model | Not built. The simulation is that already, and a seed of it takes seconds. One of the model takes about 10 ms |
| A pure function, given a snapshot of the log and the cluster at each step | Not built. Every Raft message passes through the rules, and would pay for the snapshot. One fact, whether the layout is confirmed, costs calls to other nodes |
| A machine that may look, through two interfaces, and acts only by the effects that it returns | Chosen: `internal/replication/restart` |

Raft still writes the term and the vote in the machine's record, since both are logged together.

## Planted errors

The copy had a switch for each rule. The product should have none, so the model now plants an error by falsifying what a machine is told, or by ignoring an effect.

| Error | First seed that fails |
| --- | --- |
| Messages carry no incarnations | Under 100, with three replicas and with five |
| Doubtful answers count towards a majority | Under 100 |
| A leader keeps an older incarnation's acknowledgements | Under 100 |
| A replica keeps the leader's term with any log | 5 |
| One answer ends a census | 1 |
| A vouch for an old disk | 1 |
| Answers do not say that a disk is old | Under 100 |
| The record is saved only when Raft next writes | **None in 5,000** |

So the model does not show that each save is needed. That error is not among its tests.

With no error, 6,000 seeds of each of six setups lost nothing. Two of those are new: any number of disks may be old or empty, provided that their nodes can tell.
Most disks were lost at once in over 80% of their seeds.

## What changed with it

- The census lowers no floor below the newest membership that is known to be committed. If no disk holds that, committed entries are gone.
- A replica that has lost its seat notices at the next poll, up to 50 ms later than before.
