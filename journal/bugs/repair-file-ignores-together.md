# `resolve --from-file` ignored `together`

- **Found by:** A model tester, on the fix of [salvage-import-divides-transaction](salvage-import-divides-transaction.md).
- **How it showed:** Half of such a set was written.
- **Cause:** The command shares the import's reader, which had learned that field.
- **Fix:** It refuses the row, and names the import.
- **Cost:** None.
- **Test:** `TestScripts/repair`, in internal/tools/cli.
