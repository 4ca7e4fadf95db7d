# The console wrote part of a file that had a bad value

- **Found by:** a model tester.
- **How it showed:** with a repeated field name on line 601, 500 rows were written, and then a resolver was told that it needed the role writer. A file that was given again said "0 conflicts resolved".
- **Cause:** `JSON.parse` accepts more than a node does. On the node, an item that could not be decoded counted as an ordinary write.
- **Fix:** every row is first checked for repeated names, broken surrogate pairs, depth and size. A node refuses such an item by itself. A retry counts what its earlier attempts settled, and a file with nothing open says so.
- **Cost:** the console repeats two of the limits on values.
- **Test:** `TestTheConsoleFindsWhatItShows/file` in internal/api/console.
