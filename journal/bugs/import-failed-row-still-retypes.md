# Some failed rows still changed a column's type once corrected

- **Found:** a model tester imported 100 rows like `1,007,Ann,94001`, and then `100;007;Bob;01234`, or a row that a line end with no quotes cut into `100,007,Ann` and `Lee,01234`. The postal codes were stored as numbers. After the correction, the same command failed those 100 rows and stored one string.
- **Cause:** a row of one cell was taken for a note. In the second half of the cut row, `01234` was put down to the column that already had codes.
- **First fix:** a short row is also split at the other separators, and short rows that follow each other are joined. Both of those rows now stop the import before any write.
- **What that left:** a failed row that reads as something else. `2,45,012,a,b` may hold the amount `45,012`, `Bob,01234` under four columns may be a footer, and `2 Bob 01234` a note. The second half of a cut row is taken for a row of its own if it begins like an ID. Stopping for these would stop ordinary reports too, as in [import-footer-stops-whole-file](import-footer-stops-whole-file.md). The rerun fails the stored rows with `exists`, and writes the corrected one with the new type. `--type` avoids that.
- **Fix:** [nothing is written while a row fails](../strict-import.md), and `--skip-bad-rows` needs the type of each column that a malformed row could overturn. No failed row is interpreted any more.
- **Test:** `TestNothingIsWrittenIfTheLastRowFails` in internal/tools/importer, and `TestSkippingARowNeedsTheTypesThatItCouldOverturn` in internal/tools/intake.
