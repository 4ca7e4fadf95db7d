# A type for the amounts let a formula's 0 through

- **Found by:** A model tester, on a running cluster.
- **How it shows:** A file of resolves has `1.250,50` in one row, and a formula's `0` in another. The first row's error advises `--type value=number --decimal-comma`. With those flags the `0` was stored, and its conflict closed. A `0` also passed for an object that the bad change had created and someone had deleted.
- **Cause:** Any type excused every zero. The record's form was taken only from `before` and `current`.
- **Fix:** No flag excuses a zero beside an empty cell: the reviewer fills that cell or removes its column. With no other value, `bad` gives the form, in the console too.
- **Test:** testdata/bare.txtar in internal/tools/cli.
