# One way to recover

## The problem

When a group had lost its majority, or could not show that it had one, an operator *vouched*. Each replica then overrode Raft on what it alone could see,
and the disks that it overrode could come back. So every feature had to cope with two histories meeting: the layout grew branches, sign-in merged two policies, and splits were repeated late.

That code caused 26 of the last 85 bugs, against 7 of the first 336. Nine known issues came of it, and each fix had added a case. Operators met ten notions, and a third of the runbook was about them.

## Options

| Option | Result |
| --- | --- |
| Go on fixing vouches | Not chosen. [One bug](bugs/move-hides-writes-since-partial-vouch.md) had no fix in which replicas decide alone |
| Only restore from a backup | Not chosen. A power cut that kills one machine would lose every write since the backup, in all shards |
| Recover one group at a time, and leave the healthy ones running | Only reasoned about. A node would be in several epochs at once, and the layout and the sign-in policy would still meet two histories |
| One plan for the whole cluster, a new epoch, and every other disk fenced | Chosen |

A pure function, `recovery.Make`, turns the nodes' reports into the plan. [architecture.md](../docs/architecture.md#recovery) has the steps, and [gaps](gaps.md) what is done about lost writes.

## Choices within it

| Question | Choice | Why |
| --- | --- | --- |
| A split that is under way | It stands, and the heirs are cut from the parent | The first design called it off. But a lost heir needs that cut anyway, and a group's number could be used twice |
| A move that is under way | The last committed voters are seated | That moves least. At first it was also what kept two plans with no gap from both serving |
| A joint membership | Counts as two | The old voters alone prove that nothing is lost, but no longer keep two plans apart |
| A floor beyond every log in reach | `vouched` | It was `gap` at first. That broke the promise that a vouch ends the wait for an entry which only a dead leader held |
| A plan's ID | A digest of the epoch, the nodes, the disks to vouch for and the gaps | A digest of the whole plan changes with each write to a healthy shard. The first had only which shards had gaps, and so outlasted a disk that went back |
| Two operators at once | The first listed node must take a plan before the others are sent it | Otherwise each run could commit on some nodes, and leave two epochs with no majority |
| An upgrade that is not finalized | The plan finalizes it | A finalize needs every node, so such a cluster would have had no way on |

## What the model found

The model runs Raft on five nodes, with moves, splits, reboots, old and empty disks, and two operators whose runs interleave and break off. It calls the real planner for every set of nodes along the way.
It found four flaws in the design as first written:

1. A parent that the plan did not seat went on committing after its heirs had been cut from it.
2. A node that was given an older disk just after its freeze could leave doubt with the help of one that was yet to freeze. A run now checks that all are frozen at one time.
3. Of equal logs, the planner preferred a newcomer's, which changed the voters and let two plans with no gap both serve.
4. A copy of a disk that was taken while it was frozen has the nonce, and could follow the plan a second time. So a node that has rebooted since its freeze begins the epoch in doubt.

Three other failures were the model's own: it finished splits too early, kept acknowledgements of replicas that had left, and forbade acknowledging a write that the plan had kept.

The model missed one that a tester found on real processes. When fenced disks were preferred, the gap began at their last stamp, which can be after the writes of the epoch that is given up. The model had not asked for those writes, and now does.
It then showed two more forms of that: old disks that had yet to hear of the later epoch, and a later epoch that had itself given theirs up.

It passes 10,000 walks, with 3.4 million verdicts and 3,554 new epochs that served. It finds 12 planted mistakes, the rarest after 5,519 walks.
A thirteenth, ignoring a seal, was not found in 150 s, and has a test of its own.

## What the simulation found

Of 400 seeds with disasters amid moves and splits, three failed after the first fixes:

| Failure | Fix |
| --- | --- |
| The control group had a fenced node in one of its three seats, so one reboot stopped it, though a spare ran | A plan fills its seats from the nodes that go on |
| The best log was a healing newcomer's, and the only whole replica was too far behind to catch up from it. No leader was ever elected | The plan is refused, and says what to start or leave out |
| With one voter away, an old disk and a stand-in served by themselves, before any plan | That is in the rules of doubt, and not of recovery |

## One plan with no gap

At first two plans were kept apart by their seats: each seated the last committed voters, and a frozen disk takes one plan. That [failed](bugs/two-sides-recover-with-no-gap.md) with two voters, and when a newcomer had to be seated.
Only the chosen options were built.

| Case | Option | Result |
| --- | --- | --- |
| Two voters | Require both | A survivor beside the replica that was away would need `--accept-loss` |
| | Let the lower of the two go on alone | Then the other cannot, even beside the replica that was away. The verdict would hang on which machine died |
| | **Count the replica that is away as a voter** | Chosen. Any two plans with no gap share a node, and being away changes no verdict |
| A newcomer | Report a gap | A power cut during a move would often take `--accept-loss` |
| | Go on from the best voter's log | It drops a tail that a wrong vouch needs. In a joint membership no three seats may meet the majorities of both sets |
| | **List the first node of any other run that has frozen a listed one** | Chosen. It holds whatever the seats are, and the second plan is never even taken |

A wrong guess was that it is enough for any two plans to share a node. The shared node can be frozen for one plan, miss it, and be listed by the next.

The model now has replicas that are away, and asks at each point whether two sets of nodes that share none both get a plan with no gap. The old planner failed that at walk 15.
With that mended, 6,000 walks did not show two plans that both served, though a test of the driver shows how they would. So the model now forbids two that are both taken, which fails at walk 3 if other runs are ignored.
It passes 9,000 walks. Its operators now freeze and commit their first node first, as real runs do. Seating the layout's wanted nodes is no longer a mistake, and those two are planted in its place.

## What it costs

- Healthy shards pause from the freeze until they are repaired.
- A node that was only down must refill, though its disk was good.
- One shard with no copy refuses the whole plan. A vouch used to bring the other shards back.
- A lost majority now takes `--accept-loss`, where a vouch was enough.
- So does the loss of a run's first node between the freeze and the commit, and that of both a voter and the replica that was away.
- A vouch that found nothing to do leaves no note. So a late attempt of it can still act, though only with no gap.

## What it cannot do

[The boundary](../docs/promises.md#the-boundary-of-the-fault-model) lists that.
