# Importing a scan's CSV rewrote values that nobody had edited

- **Found:** a model tester scanned values with `;-)` or U+200F as CSV, and imported the file. They came back with other bytes.
- **Cause:** the export wrote escapes that the import did not undo.
- **Fix:** an earlier change put both directions in `readable.Content`, where `FromCell` is the inverse of `Cell`.
- **Cost:** none.
- **Test:** `TestOurCSVReadsBackExactlyAndIsSafeToOpen` in internal/tools/cli, and `FuzzACellReadsBack` in internal/readable.
