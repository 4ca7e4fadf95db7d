# A misspelt key in the console's file of resolves passed as settled

- **Found by:** A model tester, in a browser.
- **How it shows:** The report said "Nothing was left to resolve", and the conflict stayed open.
- **Cause:** The console listed only open conflicts, and so could not tell a settled key from an unknown one.
- **Fix:** It lists them all. A row whose key is not among them fails with its line, as on the command line.
- **Test:** `console.TestConflictsAreSavedAndSettledFromAFile`.
