# Java's `call` returned an error as its result

- **Found by:** A tester (a model), on real nodes.
- **How it showed:** A 404 for a record came back as a tree. An `Error` in an edit also lost the list of its saves.
- **Cause:** The transport let that error through for all callers, and only `get` wanted it.
- **Fix:** Only `get` is given it. An `Error` has an `IncompleteException` among its suppressed ones.
- **Cost:** None.
- **Test:** `RecordsTest.aCallThrowsForAnAbsentRecord`, `RecordsTest.anErrorTellsWhatHadBeenSaved`.
