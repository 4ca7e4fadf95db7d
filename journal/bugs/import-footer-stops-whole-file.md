# A report's footer stopped the whole import

- **Found:** a model tester imported 100 rows under `id,name,active,premium`, with a last line `,,Total,10050.00` or `TRL,0000100`. The import exited with 2 and stored nothing. The fix of [import-corrected-row-retypes-column](import-corrected-row-retypes-column.md) caused it.
- **Cause:** every failed row of more than one cell was taken for a record that would be corrected. Footers were looked for only among the rows that fit the header and had a key.
- **Fix:** a failed row has no say in the types if it has no ID, and either begins with a label or lacks more cells than the key's. `--all-rows` turns that off.
- **Cost:** a record that has lost its ID and another cell is taken for a footer, and [can change a type](import-failed-row-still-retypes.md) once corrected. A footer that could be a record without its ID, such as `TRL,0000100` under `id,name,zip`, still stops the import. So can a short one with no label, where the keys are words.
- **Test:** `TestAFooterThatFailsStopsNoRow` in internal/tools/intake.
- **Replaced:** this rule and its tests went when the import [stopped guessing](../strict-import.md). `layout_test.go` in internal/tools/intake has the present ones.
