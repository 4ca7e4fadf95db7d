# After a stray quote, the lines of a cell were stored as records

- **Found:** a model tester put `12" pipe` before a cell of three lines. Its middle line replaced a record that the file did not name.
- **Cause:** `encoding/csv` dropped the rest of the line, with the quote that opened the next cell.
- **Fix:** the reader that had already replaced `encoding/csv` notes the fault and reads on to the row's true end.
- **Cost:** none.
- **Test:** `TestNoLineOfACellAfterAStrayQuoteIsARow` in internal/tools/intake, added afterwards.
