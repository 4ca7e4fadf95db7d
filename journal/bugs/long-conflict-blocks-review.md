# long-conflict-blocks-review

- **Found by:** A model tester, on release 0.1.0.
- **Showed as:** A 0.8 MB record with 30,000 later edits stopped a bulk merge for ever, and failed its rollback's preview and groups.
- **Cause:** The reading of one conflict was bounded by its changes and not by their bytes, so it outlasted each call.
- **Fix:** At most 256 MiB of a conflict's values are read. Past that its fields have `(more)` and no merge is offered.
- **Cost:** Such a conflict has to be settled by `keep`, `restore` or `set`.
- **Test:** `TestOnlySoManyBytesOfALineAreRead`.
