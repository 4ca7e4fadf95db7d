# What a rollback's counts hide

**The problem.** Tried as an operator would, several rollbacks read "complete, 0 open" and were not what was meant: nothing had matched, `from`
was a little late, Bob had saved a tax with no condition, or the rollback had since been undone. A restore's dry run gave counts, and then erased a payment.

The node words the warnings, so that HTTP, gRPC, the command line and the console say the same. Each also has a field.

| Finding | Where it is worked out | Rejected |
| --- | --- | --- |
| Writers with no condition | In the trace, whose sieve already passes every change to a targeted key. The counts end its checkpoint. A change has a new bit for it | In each group, by walking back from every such write to look for a target: quadratic on a hot key, and paid for untargeted keys too. Inferring it from the retry digest, which unkeyed writes lack |
| Writes before `from`, resolves left, values brought back | Read from history once all groups have decided, and kept in the rollback's record | In each group's tally: that is under the write lock, and would have to be divided at a split |
| Undone by | A row with the original's record, which the undoer writes first. The numbers are the undoer's own | A scan of all rollbacks in each status. A new version of the original's record, which would restart its driver |
| What a restore erases | The conflict's examination, with every change since the onset taken as flagged | The conflict's own actors and fields. That was the first plan, but an overwrite of a derived key is not flagged, and is erased all the same |

"Since the first target" is taken for each key: a write before that cannot have read the key's bad value.

A selector that matches nothing is not refused. A script that undoes a job which wrote nothing should succeed, and knowing can take a read of all history. One that
matches only reverts is refused, after a search that ends at the first target in any group.

A cancelled plan used to turn to its real pass, whose trace found targets with no outcomes and so flagged all that followed them. Now it is marked, and never traced.

## Cost

Three nodes in one process on four cores of a busy machine; 300,000 targets and 90,000 conflicts. The ranges are of two runs of each build, and the new one has other changes too.

| Step, s | Before | After |
| --- | --- | --- |
| A plan, with no other rollback | 0.8 to 1.5 | 1.2 to 1.8 |
| A plan, compared with another rollback's targets | 0.8 to 1.3 | 1.2 to 1.6 |
| The undo | 1.6 to 2.1 | 2.0 to 2.3 |
| A restore's dry run | 0.23 to 0.37 | 0.47 to 0.80 |
| The restore | 0.43 to 0.61 | 0.82 to 1.00 |

Only the restore's cost stands clear of the noise: it now reads each conflict's history, as a merge does. The comparison with other rollbacks reads two more changes for each
key, so a rollback with no plan does without it: nobody could act on it by then.
