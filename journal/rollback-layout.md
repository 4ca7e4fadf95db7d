# Dividing the rollback code

`internal/rollback` was one package of 28 files. Every handler and every piece of background work was a method on
`Rollbacks` or on `home`, which embedded it, so any file could reach any state and the names did not show which did.

## What was chosen

Each package now registers its own calls and owns its own state. The overview in `rollback/rollback.go` lists them in the order of their imports,
and `node/rollbacks.go` puts them together.

- `home` held four unrelated things for a term: tasks, marks, tracers and the decider's filters. `system/term` keeps only the tasks, and each package
  declares its state with `term.NewLocal`. Giving each package its own `OnLead` hook would have been simpler, but each would confirm its term apart, so a
  task could start before the state that it needs exists.
- The trace is two packages. `trace` has the rules and `tracer` runs them on the cluster. They cannot be one, because `decide` names its outcomes with
  `trace.Kind`, and the feed reads `decide`'s rows.
- The groups' copy of the list is `conflict/index`, apart from `conflict/list`. The tracer fills the index and the lists ask the tracer, so one package for both would
  depend on the tracer in both directions. `tracer.Index` and `list.Trace` are the two interfaces that a new trace has to meet.

| Was | Is |
| --- | --- |
| `home` | `term.Term` for the spell of leading, and "driver" for the node |
| `docket` | The conflict index, read through `index.View`. One stored row keeps the prefix `docket/` |
| `courier` | `indexer` |
| `survey` | `query` |
| `examine`, `examiner` | `review.Analyze`, the call `detail`, and `review.Reader` |
| A group of conflicts | A bucket, except in the public API |

Nothing stored changed. Two calls between nodes have new names: `rollback.query` and `rollback.detail`.
