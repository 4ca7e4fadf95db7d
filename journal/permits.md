# Two prefixes at one moment, for a reader

## The problem

A reconciliation scans `account/` and then `ledger/`. A transfer between the two scans shows as a mismatch. The second scan could take the first one's `as_of`,
but that needs the role `auditor`, which opens all of history.

## Options

None was timed: each adds at most one seal to a list's first page.

| Option | Verdict |
| --- | --- |
| Let readers give any `as_of` of the last hour | No. A reader could see a value that was put right before it had a token |
| Take a get's `receipt` | No. It opens a span of ten minutes, to whoever holds it |
| A scan of several prefixes | No. It leaves out lookups and reads, and the second prefix often depends on the first one's records |
| A sealed value in place of `as_of` | No. A caller that a node of 0.4.0 had given none would send none, and be answered for the present. That is the silent mismatch again |
| Clients remember the value for each `as_of` | No. A busy client would forget one that is still wanted |
| **A sealed `permit` beside `as_of`** | Chosen. Without one, a reader is refused. A node of 0.4.0 refuses the field too. So it needs no format, and no finalize |

## What it is bound to

- **The moment,** exactly.
- **The subject and the token's prefixes.** The token's ID would end a long job at each renewal, and a provider's tokens have none. The subject alone would give a token that was widened later the past of its new prefixes.
  The token is still judged at each request, so a revoked one reads nothing.
- **An hour.** A cursor has no expiry, but it opens only the rest of one list. A permit opens every key of its holder, and one that kept them for ever would have a history.
  A list that has begun goes on past the hour, since its cursor would do by itself.

## Who gives one

The first idea was every scan, lookup and read. But a read's moment is the highest stamp of its own keys' groups. If those are quiet, that is the past of the others: a permit for it would show old values, and miss acknowledged writes.
So only scans and lookups give one, as they ask every group. Only the first page does, or a cursor would renew it without end, also for another caller. A caller with no first list scans an empty prefix.

After a recovery that lost writes, the second list cannot agree with the first. It names [the gap](gaps.md), as an auditor's does.

## Tests

`service.TestAPermitOpensOneMomentToOneCallerForAnHour`, `sim.TestAPermitOutlastsItsNodeAndASplitButNotItsToken`, `sim.TestAPermitForAMomentInAGapNamesTheGap`, and one in each client.
The fault suite's workload uses no permit. Past the check, the read is an auditor's, which it does check.
