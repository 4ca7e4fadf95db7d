# resolving-transaction-hides-new-record

- **Found by:** A model tester, on release 0.3.0.
- **Showed as:** A transaction settled one policy, and created an invoice from another that was still bad. Neither the invoice nor its payment was listed.
- **Cause:** Every change of such a transaction is a resolve, and no resolve was tainted.
- **Fix and cost:** Those of [resolving-write-hides-bad-value](resolving-write-hides-bad-value.md). Only a transaction's first change names its keys, so the trace asks that one's group.
- **Test:** `TestARepairThatReadABadValueIsRefused`, `TestRepairsThatHidBadValuesComeToLight`.
