# An empty filter widened an undo

- **Found by:** A model tester, on release 0.1.0.
- **How it showed:** `"prefix":""`, `--kind ""` and `--match ""` were dropped, so an unset variable undid good changes. `--as ""` wrote as `admin`.
- **Cause:** Each flag and field had to refuse the empty text by itself, and some did not.
- **Fix:** One check refuses an empty value for every flag but `--reason` and `--cursor`, and a flag that has taken the next flag for its value. HTTP refuses an empty `prefix` or choice in a filter, and the Go client an empty list in a selector or a resolution.
- **Cost:** Scripts that passed empty flags must leave them out.
- **Test:** `TestScripts/slips` in `internal/tools/cli`, `TestRefusals` in `httpapi`, `TestAnEmptyListDoesNotWidenAnUndo`.
