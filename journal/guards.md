# Guards

## The problem

A job multiplied 13,357 premiums by ten, and nothing noticed. A program that watched the feed stopped it only after 1,000 to 2,000 writes.
The check has to be on the leader, before the change. That is the hottest place in the system: it runs under the group's write lock, and a whole change costs about 46 µs.

## The language

Rules are in CEL, which operators may know from Kubernetes. What we read in cel-go v0.33.4, and measured:

| Question | Finding |
| --- | --- |
| Numbers | JSON numbers become doubles, and `int * double` has no overload. `0.45 <= 0.3 * 1.5` is false there. The parser has rounded a literal before anybody sees it, so we read its digits from the source again |
| Cost | Its tracker counts CEL's own steps. It cannot see the bytes that a lazy map scans to find a field, which is nearly all of our cost |
| Size of a small program, with no debug information | 1.9 MB with protobuf alone, 8.5 with cel-go's parser, 13.3 with all of it |
| CPU time to compile | 24 s for the parser and what it needs, and 13 s more for the rest |
| Start | 1.1 ms more with the parser, 2.5 with all |

| Option | Why not |
| --- | --- |
| All of cel-go on decoded values | It rounds, and decodes every field of both values |
| All of cel-go with our own number and map types | Every operator and conversion would need overriding, the checker would still refuse `2 * 1.5`, and the cost would still not be counted. Not built |
| **Its parser, and our evaluator** | Chosen. It is about 1,200 lines. The price is a subset: no map literals, bytes, `string()` or accessors of timestamps |

A number is a fraction of two int64s, and becomes a `big.Rat` only on overflow. So division is exact too, and no rounding rule has to be explained.

**No static bound is useful.** A record may hold half a million items, so an honest worst case refuses every loop. We refuse what is quadratic by its shape, and count the rest
against a budget. The count is of steps and bytes and not of time, so two leaders agree. `BenchmarkCostly` spends it in twelve ways: 1.6 to 35 ms on a busy machine, the worst being the comparison of two maps with 40,000 members each.

## What a rule costs

`recant drill --profile standard --records 50000 --bad-changes 5000 --peak` ran on three nodes that shared three cores of a very busy machine, with a rule that names `schedules` four times: the size of each list, and the ratio of its first premiums.
Rates varied by over two times between like runs, so these are the guard's shares of the nodes' CPU profiles. The rates themselves have yet to be compared on a quiet machine.

| Guard | Share in each run |
| --- | --- |
| On every record, finding a field each time that it is named | 6.9, 11.1 and 10.4% |
| **On every record, finding it once** | 5.5, 6.4 and 6.1% |
| On another prefix | 0.3% |

The cost is the scan to a field's end. The share was higher in the faster runs, so a quiet machine may show more.

## Limits across groups

| Option | Result |
| --- | --- |
| Each group counts, and a timer adds up | The overshoot is the rate times the period. One batch of 10,000 lands whole under a limit of 1,000. Not built |
| Each group gets an equal share | Keys are skewed, so a good run is refused far below its limit. Not built |
| One group lends out quotas | Exact, but each loan is a commit, and unused loans must be called back. Not built |
| **A group hears the others after each step** | Chosen. Nothing is refused early, a tenth is the most overshoot, and a hearing writes nothing |

A wrong guess: the step was at least 1, so that no first write would wait. A test with a limit of 12 on 12 groups then landed 16, one after another. A small limit is what anybody tries first, so the step may now be nothing.

A hearing needs every group. Going on without one would let a job pass the limit by any amount, so the change waits, and then gets `unavailable`.
A count's row names one record's key and goes to that key's heir, so splits and restores keep the sum.

## Outcomes and suspensions

- **Asking has no effect.** A transaction's prepare does not know whether the request has already committed; only its anchor does. Judged again, a repeat can breach a rule such as `after.n > before.n`.
  So the refusal carries the breach, and whoever records the outcome counts it and suspends.
- **Single-use keys leave no row,** and a leader looks for one only if the actor may have been refused. To say that of everybody under a guard would cost each write some look-ups.
  Instead a refusal gives its actor the row that a lifted suspension leaves.
- **A suspension is a debt** in the breach's own fragment, so it survives the leader. It names the order that the group obeyed, so a late payment cannot overrule an operator.
- **The rows are in backups,** unlike the catalog of indexes, or a restored cluster would take unjudged writes until the record was spread again.
