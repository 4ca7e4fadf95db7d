# A postcode was taken for a number, with no hint

- **Found by:** A model tester.
- **How it showed:** `query --equals 10001` printed "No records" for a field of text.
- **Cause:** A value that is JSON is taken as JSON.
- **Fix:** An empty answer for a number says how to ask for text.
- **Test:** testdata/query.txtar in internal/tools/cli.
