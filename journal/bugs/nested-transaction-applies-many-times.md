# A transaction inside another was applied at every run of the outer one

- **Found by:** A model tester, with a script.
- **How it shows:** A transaction's function calls a helper that uses `transact` itself, on a record that the outer one has read. The inner one commits, so the outer one loses and runs again. A fee was charged 11 times, and the call ended with `version_mismatch`, which means "not applied". Both clients did it, and an edit, an update or a plain write has the same effect in either place.
- **Cause:** Neither client knew that a call came from inside a function that it might run again.
- **Fix:** Inside such a function, another run's saves are `invalid` on any client, and so is any change through the same client. A handle is `invalid` once its function has returned.
- **Test:** `TestAFunctionChangesNothingPastItsHandle` and `TestAHandleEndsWithItsFunction` in client, and their namesakes in python/test_runs.py. Tests that raced a function through its own client now do so from another goroutine or thread.

## Options

| Option | Verdict |
| --- | --- |
| Join the inner transaction to the outer one | No. The inner call would return success for what may never commit, and its own `run`, `reason` and client would be dropped |
| Allow the write, run no more, and say `partly_applied` | No. The mistake would show only under a race |
| Refuse only nested runs | Not enough. A helper's plain `patch` charges the fee as often |
| Refuse every client's plain writes too | No. A second client is the plain way to log attempts on purpose, or to reach another cluster |

Python knows where it is from a context variable. In Go, the function takes no context, and a new signature would break every program. A goroutine's ID comes only from `runtime.Stack`,
which formats the whole stack, at every run. So the client calls the function beneath frames that spell the run's number, and reads them with `runtime.Callers`.
A plain write looks only while its client has a function running. A goroutine or a thread that the function starts is not seen, as nothing tells it from any other.

## Cost

`go test ./client -run '^$' -bench Nesting`, one run each on a busy machine. An update, an edit and a transaction's commit always pay it. A plain write pays it only while its client has a function running.

| Frames beneath the caller | Read 64 at a time | Read at once |
| --- | --- | --- |
| 0 | 0.8 to 1.2 µs | 0.7 µs |
| 30 | 1.7 to 2.3 µs | 1.6 to 1.7 µs |
| 300 | 30 to 62 µs | 24 µs |
| 10,000 | 35 ms | 1.2 to 1.5 ms |

`runtime.Callers` walks the frames that it skips, so the first way was quadratic. Inlining does no harm, as the marks are never inlined. The body of a `range` over a function is on the same stack; `iter.Pull`'s sequence is on another goroutine.
