# `--decimal-comma` turned phone numbers and addresses into numbers

- **Found:** a model tester followed the advice for a premium of `1.200,50`, and `912 345 678` and `192.168.100.200` were stored as numbers too.
- **Cause:** with the flag, any cell that could be read as a formatted number counted as plain, in every column.
- **Fix:** spaces, several points, brackets and trailing signs count only in a column where some cell has the decimal comma. Elsewhere the import stops and offers both readings.
- **Cost:** a column of whole amounts such as `1.200.000` needs `--type COLUMN=number`.
- **Test:** `TestADecimalCommaDoesNotMakeCodesNumbers` in internal/tools/intake.
