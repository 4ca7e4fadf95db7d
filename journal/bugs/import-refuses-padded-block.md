# An import refused a spreadsheet's first block of rows

- **Found by:** A model tester, on the fix for [every-row-shifted-alike](every-row-shifted-alike.md).
- **How it showed:** The header and 15 rows ended in a spare comma, and later rows did not. Some of those left the last column empty, so the 15 failed, though they were as wide as the header. Excel is reported to pad its lines in such blocks. The file was an imitation.
- **Cause:** One narrower row with an empty last column counted as a sign of a split cell in every wider row.
- **Fix:** If the first 15 rows are as wide as the header, that sign fails no row of their width. Cells that look split still do.
- **Cost:** In such a table, a split cell that leaves no other sign passes.
- **Not changed:** Where only the rows end in a separator, one narrower row with an empty last column, or one with text beyond it, fails them all. That file is ambiguous, and the message says how to mend it.
- **Test:** `TestABlockOfRowsAsWideAsTheirHeaderIsRead`.
- **Replaced:** this rule and its tests went when the import [stopped guessing](../strict-import.md). `layout_test.go` in internal/tools/intake has the present ones.
