# An import passed its check with a put that a node then refused

- **Found by:** A model tester, in the fix of [own-patch-excuses-partial-page](own-patch-excuses-partial-page.md). No release has it.
- **How it showed:** A row declared an older whole scan and a partial one. The dry run passed, and the import wrote the other rows and refused that one.
- **Cause:** A node settles such a put by reading history. The tools' check dropped the question.
- **Fix:** The check refuses the row. It does not read history, which the tool's token may not be allowed to do.
- **Cost:** `import` and `resolve --from-file` refuse a few puts that a node would take. A row that declares a read of the whole version that it replaces passes.
- **Test:** `TestAPutThatMayBeBuiltOnAPartStopsTheWholeFile`, in internal/tools/importer.
