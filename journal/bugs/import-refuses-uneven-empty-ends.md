# Sound CSV rows failed where lines ended unevenly

- **Found by:** a model tester, who checked the fix for [shifted rows](import-shifted-row-passes.md).
- **How it showed:** one row without the closing separator failed the other 499. Rows as wide as their header failed too, and so did a table's only row.
- **Cause:** a row was held against the narrowest row, so one outlier condemned the rest.
- **Fix:** a row fails if it is wider than both the header and most rows. If it is wider than only some, widths cannot decide, and it fails only if two cells look like halves of one: an amount with thousands, or uneven spaces after separators.
- **Cost:** in that doubtful case a split with no such sign, as in `Smith,John`, passes, and the sound cells `1` and `200` still fail.
- **Later:** [every-row-shifted-alike](every-row-shifted-alike.md) made the other rows count as signs too, and has what still passes.
- **Test:** `TestEmptyCellsAtTheEndHideNoShiftedRow` in internal/tools/intake.
- **Replaced:** this rule and its tests went when the import [stopped guessing](../strict-import.md). `layout_test.go` in internal/tools/intake has the present ones.
