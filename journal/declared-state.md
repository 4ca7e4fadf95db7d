# Declaring each table once

## The problem

A group's rows must outlast a split, a backup, a restore and a recovery. Each of those had its own list, in another package:

| Event | Its list |
| --- | --- |
| A split | A switch in `node/split.go`, a special case for the archive in `store/divide.go`, and `earlyTables` |
| A backup | `Table.restorable`, and four row names in `store/pin.go` |
| A restore | Whatever the backup had, and a task that never ends for the indexes |
| A recovery | Two slices of steps, which were filled in two files of `node` |

A new table failed a split with an error, but only once a group that had it was split. It was backed up by default, and no recovery knew of it.
Settings were put among the suspensions because that table is held in memory, and so were backed up unless somebody remembered `pin.go`.

## Options

| Option | Why not, or why |
| --- | --- |
| Each package calls `store.Declare` from its own `init` | What is declared would depend on what a program imports. The store's own tests, and any tool that opens a store, would lack tables that the disk has |
| One table in `node`, with the functions, passed down as an option | The store would need a default for all its other callers, which is a second list |
| **One list in `store/state.go`, to which the layers above add only code** | Chosen. The store cannot import the dividers of retries and rollbacks, or any step of repair. So `node` hands those over by state, and both are checked against the list at the start, in both directions |

The settings stay among the suspensions, each with a declaration of its own. Moving them would have changed stored data and the hash of a backup's rows, for nothing that a user sees.

A split and a backup go by the declarations. A restore loads what was kept, so its answer only has to agree with the backup's. `MadeAnew`, `WithTheLog` and `BegunAnew` drive no code: they are claims, which the test holds true.
`Writer.SetRow` refuses a row with no declaration, at the cost of one look into an array.

## The test

`TestEveryStateMeetsItsDeclaredFate`, in the simulation, uses every feature on nine nodes, and reads the stopped nodes' stores before and after each event. It fails if a declared state has no rows to begin with.
A lock exists only while a transaction is held up, so each event happens with one stranded, whose write must then appear. The four parts take about 23 s together.

| A fault that was put in | The test |
| --- | --- |
| A table is declared and never used | Fails |
| One child is not given the rows of commits | Fails |
| A backup keeps the order to be read-only | Fails |
| A restore does not write the partitions | Fails |
| The repair of suspensions sets no row | **Passes.** Each record is spread again once the groups serve, and the test looks only afterwards. `TestARecoveredShardObeysTheSuspensionsThatItsSurvivorMissed` is the one that writes from the first moment |

It compares the rows' names and not their values, since divided and repaired rows change. Each feature's own tests check those.

## Settings

Suspensions, read-only and the index catalog each had a handler, a task and a check for late orders. `system/setting` has those once, and a setting gives only how to parse its record, whether a group has obeyed, and what to write.

One message for all settings, with the record's bytes, would have been shorter still. But nodes of release 0.4.0 know only the three calls, so both ways would have had to be kept for a release. The package is generic in the message instead, and nothing that nodes send has changed.

The steps of repair were left apart. A suspension's takes the newest order that any group has, and writes the record again from it. The catalog's cannot, as groups do not know the indexes' names.
