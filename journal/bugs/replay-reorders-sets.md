# A replay left an earlier row's value

- **Found by:** A model tester, on real processes.
- **How it showed:** `import --replay` exited with 0, and a key had the value of its first row, which had `together`.
- **Cause:** Sets are written last, and so after later rows of their keys.
- **Fix:** Such a later row is refused, before anything is written.
- **Cost:** A file like that must be imported in two parts.
- **Test:** `importer.TestAReplayPutsNoRowBeforeAnEarlierOneOfItsKey`.
