# A spreadsheet's formula replaced a record with 0

- **Found by:** A model tester, with a script.
- **How it shows:** A reviewer fills `value` with `=H2`, the column `merged`. Where there is no merge the formula gives `0`, and `--from-file` stored that as the whole policy and closed its conflict. There was no dry run.
- **Cause:** Any JSON was taken for a whole value. Only a script's `null` was doubted.
- **Fix:** A bare value does not replace an object or an array, in a file of resolves, in the console's, or in an imported table. Where the records are themselves bare numbers that cannot tell, so a `0` beside an empty cell of the list is refused too. `--dry-run` prints what each row would change. A wrong `0` in a table without the list's columns, for a bare number, cannot be told from a right one.
- **Test:** testdata/bare.txtar and repair.txtar in internal/tools/cli, `importer.TestATablesBareValueDoesNotReplaceAnObject` and `console.TestConflictsAreSavedAndSettledFromAFile`. Two scripts that replaced an object by a number, in passing, now give an object.
