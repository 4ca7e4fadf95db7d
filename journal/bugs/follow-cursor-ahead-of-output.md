# A feed's cursor was saved before its rows were safe

- **Found by:** A model tester, on release 0.1.0.
- **How it showed:** Also `follow-power-cut-loses-rows`. After a kill, a full disk or a power cut, `audit --follow --cursor-file` skipped changes for good.
- **Cause:** The cursor was saved by the fetch, which runs ahead of printing, and the output file was never synced.
- **Fix:** The printer saves the cursor, after it has flushed the page and synced the file.
- **Cost:** One sync of the output for each page.
- **Test:** `TestAFeedsCursorIsSavedOnlyOnceItsRowsAreDurable`.
