# A pasted space widened the console's lookup

- **Found by:** a model tester.
- **How it showed:** from " 2027-03-01" found every record. An index with no name gave "there is no call at /v1/indexes/".
- **Cause:** text that is not JSON was sent as it was typed, and the name was not required.
- **Fix:** the text is trimmed, and the name is required.
- **Cost:** a string with a space at either end needs quotes.
- **Test:** `TestTheConsoleFindsWhatItShows/space` in internal/api/console.
