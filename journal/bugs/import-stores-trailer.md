# An import stored a file's trailer as a record

- **Found:** a model tester imported a file that ended in `3000,TRAILER,600`. It became a record, and the exit code was 0.
- **Cause:** a row with digits for its key was a footer only if a label came before the key.
- **Fix:** the last well-formed row fails if a cell is a word such as `TRAILER` or `Total`, and no row above has such a word in that column. [Nothing is written](../strict-import.md) until `--footer-rows` or `--all-rows` says what it is.
- **Cost:** a table whose only trailer, the vehicle, is in its last row needs `--all-rows`.
- **Test:** `TestATrailerIsARecordOnlyIfTheUserSaysSo` in internal/tools/intake, and `files.txtar` in internal/tools/cli.
