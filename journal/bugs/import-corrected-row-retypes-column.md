# Correcting a failed row changed a column's type, so the rerun failed every other row

- **Found:** a model tester imported 100 postal codes like `94110`, and a row `Smith,John,01234` that failed for its comma. With that corrected, the same command took the column for text: 100 rows failed with `exists`, and one string was stored beside 100 numbers.
- **Cause:** types came only from the rows that passed, and those were written though a failed row could overturn them.
- **Fix:** a failed row's cells are held against each column that they could belong to. If they could turn a column of numbers or booleans into text, the import stops before any write, with the row's fault and the `--type` flags. Counting the cells was rejected: `1,05` would make amounts text, and a row that is removed would change the type back.
- **Cost:** such a file needs its row corrected, or `--type`, before any row goes in. A correction that changes a cell itself can still change a type, as docs/import.md says. So can [a few kinds of failed row](import-failed-row-still-retypes.md), such as one whose code reads as the end of the amount `45,012`.
- **Test:** `TestNoRowIsWrittenWithATypeThatAFailedRowCouldOverturn` and `TestAFailedRowThatLeavesTheTypesAloneStopsNoOther` in internal/tools/intake.
- **Replaced:** this rule and its tests went when the import [stopped guessing](../strict-import.md). `layout_test.go` in internal/tools/intake has the present ones.
