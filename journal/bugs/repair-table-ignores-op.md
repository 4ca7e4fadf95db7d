# repair-table-ignores-op

- **Found by:** A model tester, on release 0.3.0.
- **Showed as:** A CSV row with the op `patch` replaced its whole record, and one with `delete` kept the bad value. Both conflicts were closed.
- **Cause:** Every unknown column was taken for a note.
- **Fix:** A row with an `op` other than `put`, or with a field that only an item of a batch has, is refused, so nothing is written. A `reason` is obeyed.
- **Cost:** A column of notes with such a name, as `run`, has to be renamed.
- **Test:** `TestATableOfRepairsIgnoresNoOrder`.
