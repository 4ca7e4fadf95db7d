# long-line-restore-divides-transaction

- **Found by:** A model tester, on release 0.3.0.
- **Showed as:** A `restore` of a total with over 200,000 later edits took back its half of a transfer alone.
- **Cause:** A line that was cut short before any transaction counted as having none.
- **Fix:** Transactions, and the resolves that are being undone, are looked for in a million changes. A line that is longer still counts as too large to settle whole, if its group has had a transaction.
- **Cost:** A resolve of such a key reads up to five times as much. Past a million changes, a `restore` needs `alone`, a `set` needs that or `others`, and a write with `resolves` is refused.
- **Test:** `TestAVeryLongLineHidesNoTransaction`.
