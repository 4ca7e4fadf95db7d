# Undoing a transaction as a unit

## The problem

Undoing a job that had left the books wrong but balanced unbalanced them for 1,156 customers. Each key was decided alone, so an edited account stayed while its ledger line went.
Readers saw some reverts before others, and nothing joined a conflict to the records that were written with it.

## Choices

| Question | Chosen | Turned down |
| --- | --- | --- |
| How does a group know a target that its selector does not name? | The driver links first, and each group stores a list. The trace and the lists wait for that | Each member naming its siblings. Every write would pay, and a selector with one key would read all history in every group. Adding siblings as they turn up: a key may have been decided by then, and the trace cannot take a target back in time |
| What does a rollback with no transactions pay? | One call at creation. A group that has had none answers at once, and others look for the first member | Always linking, which adds a version to every record |
| What is a unit? | Transactions that share a key, by history alone. A plan and its real pass share the rows | Only those still on their keys' lines. Units would change under a running pass |
| Undo a large unit a transaction at a time, newest first? | No. The operator can, by ranges | It writes to a shared key many times, which breaks `no-double-revert` |
| Where are outcomes written? | With each revert, in the fragment that makes it. A cursor then closes the batch and refuses late reverts | After the commit. A cancel in between would leave reverts uncounted for good |
| Which conflicts are settled together? | Those found by following the transactions that the action would take back | The rollback's units. They miss the later transaction that a restore erases a part of, and every `derived` one |
| Does a bulk filter pull in a sibling? | Only one that nobody has touched | Any. `--kind linked --action restore` would then erase people's edits |
| The trace's order | Still by version. A step also learns the taint of changes that were committed in it and stored past it, and takes them later | Commit order throughout, which needs a second order of every column. Only a scan can read a version above its own moment |

A plan judges its units as of one moment. Judged live, one group could call a key reverted while another called its sibling edited.

## What went wrong

- The trace began at the selector's first target, and a sibling can be older. Its revert then had no outcome. The model and the simulation both showed it at once.
- A bulk resolve searched one set of 1,101 keys from each of 384 keys at the same time, and held up every trace on the node for about 15 s. A node now searches one large set at a time, and remembers the answer.
- A token limited to a prefix could have reached any key through a transaction. This was found by reading. Such a rollback is cancelled before it writes.

## Speed

`go test ./internal/rollback -run '^$' -bench Units -benchtime 1x` undoes 300,000 changes, four to a customer, with three nodes in one process on six cores and no other traffic.
A skewed 3,000 edits leave 99.5% of single changes to revert, and 98.0% of those in transactions. For this table the machine's other cores were busy, and withheld time was not recorded.

| Way | Seconds | µs of CPU a change |
| --- | --- | --- |
| Single changes | 0.91 to 1.38 | 15 to 24 |
| Across groups, a two-phase commit for each unit | 6.62, 4.98 | 94, 83 |
| With many units to each commit, and no second search for single targets | 4.52 | 63 |
| With each key's target stored beside it, so that it is not read again | 4.72 | 58 |

The last step showed in CPU and not in time. The limit was then the 2,048 members that a node lets jobs have under way. Over twelve groups and three steps, that fills a fragment with only about 50.
These took turns on an idle machine, whose host withheld 0.4 to 17 core-seconds of each run of 43 to 84 s. One person edited and one audited meanwhile.

| Keys under way | Across groups, s | Single, just before, s | Ratio | In partitions, s | Slowest audit; edit, ms |
| --- | --- | --- | --- | --- | --- |
| 2,048 | 5.73, 5.08, 4.88 | 1.81, 1.06, 1.22 | 3.2, 4.8, 4.0 | 2.35, 2.99, 1.79 | 52; 45 |
| 8,192, as chosen | 3.23, 3.43, 3.10 | 1.04, 1.07, 1.04 | 3.1, 3.2, 3.0 | 2.55, 2.07, 2.77 | 54; 48 |
| 16,384 | 3.36, 3.45, 3.43 | 1.20, 1.35, 1.30 | 2.8, 2.6, 2.6 | 2.48, 3.16, 2.16 | 59; 56 |

The aim was 3 times at most, and it is narrowly missed. Single changes took 0.71 to 1.13 s when undone last, on a cluster that by then had transactions, and against those the chosen row is 3.4 to 4.5 times.

## Left

- Linking has no revert beside it, and one goroutine joins the units and sends their rows.
- A prepare reads ahead its keys' current values, which a revert does not need. Each key is also decoded from about eight messages.
- The driver held every key of every unit while it linked, which set a limit of about 4 million. It now [holds only the transactions](bugs/linking-holds-every-key.md).
- Units were not timed beside heavy traffic, nor were bulk resolves of linked conflicts, which take a two-phase commit for each set.
