# An import's check missed a partial read that another row of the set declared

- **Found by:** A model tester, after [import-check-drops-doubtful-puts](import-check-drops-doubtful-puts.md) was fixed.
- **How it showed:** Of two rows with `together`, one put a record and the other declared a part of it. The check passed, the file's other rows were written, and the set was refused.
- **Cause:** A node judges a transaction's puts by all that its writes declare. The check took each row alone.
- **Fix:** It also judges the set as a whole.
- **Cost:** None was measured.
- **Test:** `TestAPartThatAnotherRowOfTheSetDeclaresStopsTheWholeFile`, in internal/tools/importer.
