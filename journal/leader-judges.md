# Only the leader judges a write

## Problem

The starting design had every replica run the write's logic at apply: look up the head, check the
condition, detect a repeat, splice the patch. The prototypes priced that at about 21 µs a change on
each of three replicas, plus 0.8 segment reads a follower, against a total budget of 80 µs.

## Options

1. **Apply decides** (the starting design). Simple to reason about, but the work is done three times,
   a cold read stalls the Raft loop, and every rule must be deterministic across program versions.
2. **The leader decides against applied state, one write at a time.** No speculation, but each group
   then has one round trip in flight, and a hot key gets one write for each sync.
3. **The leader decides against applied state plus its own proposals** (chosen). Followers append bytes.

Options 1 and 2 were reasoned about and not built. The only measured comparison is the prototypes':
shipping copies and folds from the leader took apply from 21.0 to 17.2 µs, with the head look-up still
on every replica. Option 3 removes that look-up too.

## Why it is safe

A leader opens its writer only after applying an entry of its own term. Its proposals then enter the
log in stamp order, and a committed entry implies all those before it. So whatever a committed fragment
was judged against is exactly the state before it. The same argument is why rejections ride in the log: a
`version_mismatch` judged against a proposal that is later lost would be a wrong answer.

## What it costs

- A rejected write costs a log entry.
- A deposed leader learns the fate of its writes in flight only from the next leader. At first they all ended as
  `outcome_unknown`; now only those of a leader that is cut off do.
  Planned handovers drain first, and writes with idempotency keys are retried by the node.

## What it bought besides speed

Rollback, suspension and retries needed no new kind of log entry: they are transactions that write rows.
