# In a value column, the amount 1.250 was stored as 1.25

- **Found by:** A model tester, with a script.
- **How it shows:** A table with semicolons gives 1250 as `1.250`. Both `--from-file` and `import` stored 1.25, the latter even with `--decimal-comma`.
- **Cause:** The column is JSON, so it skipped the doubts that a column of numbers has.
- **Fix:** Such a cell is refused with the flags for each reading, which `--from-file` now takes too. `import` also refuses a rounded number there, such as `1.23457E+11`.
- **Test:** `intake.TestAWholeValueIsDoubtedAsAnyNumberIs`, and testdata/bare.txtar in internal/tools/cli.
