# What a recovery's loss means to everything else

## The problem

A vouch could give up writes, and nothing else knew. Five known issues followed: changes [built on lost writes](bugs/revived-shard-leaves-dependents.md) stayed unmarked, a rollback counted
40,000 reverts of which 5,631 were gone, a shard [obeyed a lifted suspension](bugs/revived-shard-keeps-lifted-suspension.md), and two sign-in policies met and had to be merged, which
[let a revoked token in](bugs/keepers-confirm-dropped-policy.md) or [locked the operator out](bugs/dropped-revocation-ends-last-operator.md). The runbook told operators to repeat things by hand.

The options below were reasoned through. Only the chosen ones were built, so the others have no figures.

## Where gaps live

| Option | Verdict |
| --- | --- |
| Only in the record `_recovery/EPOCH` | Every audit would need that record's shard, or a cache that can be stale |
| A row in each affected group | Each of a dozen calls would have to carry it back, and splits to divide it |
| **In the layout** | Chosen. Every node has it, and a reply costs a loop over an empty list. The record is written from it by each new leader that finds it missing, so no file of debts is needed |

## Keeping shards shut until they agree

| Option | Verdict |
| --- | --- |
| Put the suspensions into reports and the plan | Not needed. Every committed row on a listed disk is in the log that the plan picks, so the groups can be asked afterwards |
| Each leader asks all the others | The square of the groups in calls, and nobody to write a lost record |
| Hold requests in the service | A suspended job's write that was already waiting for the shard would be the first to land |
| Refuse in the store's append, as for read-only | The first plan. A stale suspension is judged before the append, and a status could still say `complete` |
| **The leader neither confirms nor proposes** | Chosen. It is two lines, and stops reads, tasks, backups and the policy's poll too. One leader then runs each feature's step through calls of its own |

The price is that one group with no leader keeps all shut, until it returns or a new plan leaves it out. A record that stays unreadable for a minute is passed over for that reason.

The steps go by what they find, and not by the verdict, since a vouch can be wrong long before anything shows it.

**Traces.** A group's part believes the driver that it has saved everything up to the driver's watermark, so one that had gone back would skip conflicts for good. To delete all spans would
lose taint that came through lost writes, which is real. To compare counts misses a span that changes none. So only the driver's checkpoint is cleared, and the existing rule for a group
that is behind does the rest. That costs one search for each rollback after each recovery.

On three processes that shared three busy cores, `recover --apply` took 2.6 s with one empty rollback, and 2.4 and 2.5 s with 201 (one run each). Their traces had caught up 1.0 and 1.6 s later.
With the survivor killed amid 40,000 reverts, the rollback was paused at 10,600, which an audit also counted, and resuming brought both to 40,000.

## Cursors

A recovery commits the whole surviving log, whose end may have a write that the lost majority had refused. A feed may be past it. The cursor does not say what it has delivered, so either that write is
skipped or its neighbours come twice. They come twice, flagged by the gap, and only from the gap's shards. That is also what a copy needs in order to drop the lost changes. An audit must stay in order, so its cursor is refused instead.

## Tokens

Voiding by a date would not cover a key that the lost history had retired, so a recovery rotates and retires the keys. It does so only if the keepers cannot prove the policy, or two lost nodes of fifty would sign everybody out.

The reply with the new token can be lost. A key derived from the old token would allow a repeat, and so would sparing the old token altogether, but the first adds cryptography and the second leaves it good.
The policy instead has its hash, which lets it make that one call for an hour.

A gap that a fenced disk shows later cannot void them all: no command is running that could print a token. Its revocations are [replayed one by one](bugs/wrong-vouch-lifts-orders.md).

The first form of that hash kept no ID and no expiry. A model tester found that the token still got new ones after it was revoked or had expired, and could begin further recoveries.

**A wrong guess.** "Only listed disks count" seemed to settle which policy goes on. But to go back to a fenced disk, the others are emptied and listed, and an emptied `data/` leaves the file `signin`. That copy was the newest, and
from the history to be dropped. The file's checksum now covers the epoch.

## Conflicts

A second kind of list would have needed its own marks, filters, resolves and pages. A rollback with no targets has them all. The one new rule is that a lost read taints its reader.
No index has the readers of a range of versions, so this trace reads all history from the gap's start.

## Limits that were looked at again

| Limit | Why it stays |
| --- | --- |
| A recovery can tear a transaction | The lost half is on no disk. The kept half was acknowledged and may have been built on, so to undo it unasked would be a second loss. `verify` lists it, its repeat is refused, and a salvage can complete it |
| It can apply a refused write | The survivor's disk is the same whether the others acknowledged or replaced the end of its log. So that is [listed](bugs/recovery-commits-refused-write.md) |
| A change that followed a lost write only by a causal token is not listed | Its record is the same as that of a change that did not, so no trace of stored history can tell. Storing tokens would not help much: one is a single time for all shards, so nearly every later change would be listed |
| A restore lacks the orders given after its backup | If the old cluster is gone, nothing has them. Tokens are all void for that reason. Keeping suspensions would take a second store outside the cluster |
| Release 0.2.0's program mislabels a backup | It is that program which writes the label |
| Past 131,072 survivors in a group's gap, sound readers are listed | It lists too much and misses nothing. Asking for each later version, as `Probe` does, should fix it, and has not been tried |
| A shard with no copy refuses the whole plan | Founding it empty or from a backup is possible, and has not been tried |

## Seeds with gaps

The first 240 seeds of `TestGapSeeds` found [a hidden tear](bugs/refusal-hides-torn-transaction.md) and [a hang](bugs/recovery-hangs-on-silent-node.md). Then five fixes were taken out, one at a time, for seeds 1 to 60:

| Without | First seed to fail |
| --- | --- |
| The refusal of a torn transaction's repeat | 4 |
| The repair of a rollback's state | 10 |
| The listing of a log's end | 33 |
| A gap's reach back to the oldest lock | None. The seeds do not compare reads of the past |
| Holding back part of a salvaged transaction | None. They lose two nodes, and both return with every group that has a gap |
