# A guard's breach kept its group from splitting

- **Found by** a model's checker, on real nodes, before any release.
- **Showed:** After a guard had refused a transaction across groups, the group's next split never ended. All its replicas logged `found damage … another group's key`, fetched copies and handed over, again and again. No disk was damaged.
- **Cause:** The row of a guard's breaches went to the heir of the first breach's key. A transaction's breach is noted in its anchor's group, which may not have that key.
- **Fix:** The row names no key, and goes to the first heir. Breaches are only ever added up over all groups. A restore into more groups divides rows by the same code.
- **Test:** `sim.TestGroupsSplitAfterAGuardHasRefusedTransactionsAcrossThem`.
