# An old repair's scan opens more keys than the manual said

- **Found by:** A model that read the code.
- **How it showed:** A transaction of 0.3.0 repaired two keys, and its scan had read an older, tainted version of one. After the upgrade both are open. The manual named only that one.
- **Cause:** The manual was wrong. What a transaction scanned counts for each of its writes, so the other key may be built on the bad value. To leave it resolved could hide that, and would divide the transaction.
- **Fix:** The manual says so.
- **Test:** The keys `pair/1` and `pair/2` of `TestRepairsThatHidBadValuesComeToLight`, in internal/verify/compat/upgrade.
