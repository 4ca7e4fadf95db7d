# A tab-separated table with one named column gave keys of two cells

- **Found by:** A model tester, on real processes.
- **How it showed:** With the header `id` and a tab before or after it, as pandas writes its index, `import` stored keys such as `0<TAB>1001`. `--keys-file` took the same keys.
- **Cause:** The comma is tried first, and the tab was trimmed off the name as a space. A table of one column took any other separator for text.
- **Fix:** A tab beside a lone name makes the tab the separator, so a cell with no name is refused. Under a lone name with no tab, a cell with a tab inside it is refused too.
- **Cost:** In a table of one column, a key with a tab needs quotes, as it does in a plain list. A semicolon or a bar there is still text, since spreadsheets do not quote those.
- **Test:** `intake.TestATabDividesCellsUnderOneName`.
