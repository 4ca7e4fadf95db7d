# A leading zero after row 5,000 split its column into numbers and strings

- **Found:** a model tester imported 6,001 postal codes whose last was `01234`. The others became numbers, and the advised rerun stored one string beside them.
- **Cause:** a column's type came from the first 5,000 rows, which were written before the rest was read.
- **Fix:** a table is read twice. The first reading keeps a small tally for each column, so memory still does not grow. A pipe is copied to an unlinked temporary file.
- **Cost:** CSV imports are about a quarter slower (72,000 to 55,000 new rows a second on three cores), and take temporary space for a piped table of over 8 MiB. An open quote or an `n/a` late in a file now stops the import before any write, as an early one does.
- **Test:** `TestARowIsReadAtTheEndOfALongFileAsAtItsStart` in internal/tools/intake, and `TestALongPipeIsReadWholeAndLeavesNoFile`.
