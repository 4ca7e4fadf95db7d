# A CSV row with a cell too many was stored shifted

- **Found by:** a model tester, with the row `2,1,200,` under `id,premium,excess`.
- **How it showed:** the premium was stored as 1 and the excess as 200, with exit 0. Where all lines ended in a separator, a row with a cell too few passed too. Lists of keys had the same fault.
- **Cause:** empty cells at a row's end were never counted, so that empty columns would be ignored.
- **Fix:** a row's width is held against the header's and those of the first 1,000 rows. Rows may be wider than the header only if none is narrower. A row that is narrower than most fails if its last named cell is empty.
- **Cost:** rows fail in a table whose lines end in differing numbers of separators, and so does a table's only row if it is wider than the header.
- **Later:** [import-refuses-uneven-empty-ends](import-refuses-uneven-empty-ends.md) narrowed the rule. [every-row-shifted-alike](every-row-shifted-alike.md) has the case in which every row has a cell too many.
- **Test:** `TestEmptyCellsAtTheEndHideNoShiftedRow` in internal/tools/intake.
- **Replaced:** this rule and its tests went when the import [stopped guessing](../strict-import.md). `layout_test.go` in internal/tools/intake has the present ones.
