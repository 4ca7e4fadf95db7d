# How a mirror decides to pull, wait, copy and apply

## The problem

On nine machines in each region the standby stopped for good in both runs, once with no fault. Testers found three such states. Each was a wait whose end nobody owed:
the conditions were spread over two goroutines and a flag, and no test could reach them. And a standby that fetched copies had no cut at all until it was done.

## The design

`count` makes a tally from what all mirrors say, and `situation.decide` makes one mirror's next step from that. Both are pure. The puller and the applier carry the step out.

| Question | Rule |
| --- | --- |
| When does a line wait? | When it overflows, and either has an entry that it may apply or has logged the next cut. So whoever holds the cut back pulls, and no line outgrows its memory |
| How far does it apply? | Up to what most mirrors of every group have logged, and never past the last cut from which the standby could take over |
| Who may pass that? | A mirror that the last cut can do without. Once the cut cannot move by pulling, that includes one scout of each group |
| Who waits for a copy? | A mirror whose scout says that it is fetching one. A scout that keeps failing gives way |

## Keeping a cut through copies

| Option | Why not, or why |
| --- | --- |
| Stage each copy beside the group, and install all at once | The store installs a copy as it ends. It would need a second store for each group, and room for it |
| Go on from each group's own end | It tears transactions, and keeps effects without their causes |
| The last mirror of each list always stays | It may be the one that lags, and so keep nothing. Lagging is why copies are needed |
| One scout goes, and the others stay (chosen) | It needs no change to the store. It does nothing for `--replicas 1` |

Only the last was built. The others were weighed by reading.

**A mirror announces before it leaves.** The first sketch had each mirror leave if the tally showed another staying. But a scout can become the keeper of a new cut while it acts on an older tally,
and the others then copy. So it says `away` with a fresh number, and goes only on a tally that has that number and whose last cut rests on nobody who is away. The model finds the loss if that wait is taken out.

**Scouts apply up to a common front.** Release 0.5.0 had a line that overflowed apply half of what it held. Under load nothing then brings the groups to one moment. The front is what all scouts have logged,
leaving out those that wait for a copy, so the others keep up through a copy of any length.

## The model

`model_test.go` runs the real `count` and `decide` on two groups and a split, with late tallies, late actions, bursts, outages, logs that go, restarts, full disks and copies that fail.
It checks at every step that a standby which was ready still has a cut and that no line outgrows its memory. It then ends the faults, and wants the cut at the present with every mirror in step.
It draws its states at random, and does not list them all. Five planted mistakes must each be found, and three of those are the rules of 0.5.0.

## What is left

- The old cut is not promised if a node goes unheard amid the copies. It may have been the only one to keep that cut, and the others cannot wait for it for ever.
- Two hubs at once may each miss a mirror's `away` for up to a second.
