# One gate for changes

## The problem

Six files appended changes. Five places checked suspensions, the store checked read-only inside `Append`, and a transaction's prepare checked it again by another rule.
A new check, such as a rule on values, would have had to find them all, and a new writer had to know to ask.

## Options

| Option | Why not, or why |
| --- | --- |
| All checks in the store's `Append` | A judge must know of a refusal before it looks at a write's condition, and remember it. A prepare must know with nothing appended. And the store would come to hold rules on values |
| Only `Admit`, which each writer calls with its kind | A writer could forget, or name the wrong kind |
| **`Admit`, and an `Append` that asks again. The kind follows from the change** | Chosen. A writer that forgets gets the refusal as an error. The linter forbids the store's own `Append` outside the gate |

There are two questions and not one. A suspension is a write's outcome: it comes before a failed condition, and repeats get it too. Read-only is none, and a write whose condition fails is still told so.
One call for both would have turned those answers into `unavailable`.

A write with a single-use key skips the look for an earlier outcome only if nothing but its condition could have refused it. That too is now the gate's to say, in `MayHaveRefused`. **A new check must be added there,**
or a refused write could be applied by its repeat once the check is lifted.

The members of a decided transaction pass unasked. They are known by a commit time below the fragment's next stamp, as they were for read-only.

## The import's dry run

It was left as it is. It calls the leader's own `weigh` through `records.Foresee`, on records that it has read, so it repeats no logic. It does not foresee a suspension or read-only, which stop the real run with nothing written by the refused rows.
Asking the gate would need a new call to each leader. That becomes worth having with the first check that looks at values, and `Admit` writes nothing so that it can serve one.

## Cost

The gate remembers the last author that it allowed, and the Writer looks up read-only once in a fragment. So asking twice compares a few strings.

`BenchmarkWork/harbor`, in `records`, ran alternately before and after the gate and [the declarations](declared-state.md), on three cores of a machine that was overloaded:

| CPU time for a change, in µs | Before | After |
| --- | --- | --- |
| All of it, in runs of 400,000 changes | 14.3, 17.8, 19.6, 16.2 | 18.1, 16.2, 17.7, 15.7 |
| The judging alone | 3.7, 4.4, 5.4, 4.1 | 4.7, 4.3, 4.4, 4.2 |
| All of it, in one run of 1,500,000 | 14.6 | 14.9 |
| The judging alone | 4.2 | 4.4 |

The noise there is larger than any difference, so the long runs were profiled. The checks had 0.04 s of 39 s before, and 0.11 s of 39 s after.
