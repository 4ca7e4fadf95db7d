# An import was written in part after a clean check

- **Found by:** A model tester, on real processes. Release 0.3.0 has it.
- **How it showed:** A row named a rollback that did not exist, declared a read from the future, or had an idempotency key inside a set. It failed after the other rows had been written.
- **Cause:** The check had only what a node can tell from one write alone.
- **Fix:** It asks the cluster about each rollback, and about reads that are dated within the last minute or later.
- **Cost:** A call for each of those. A row with `resolves` can still be refused for the state of its conflict, as any row can for a record that has just changed.
- **Test:** `importer.TestARowThatANodeWouldRefuseStopsTheWholeFile`.
