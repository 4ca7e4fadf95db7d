# A bulk merge said that it erased later work

- **Found by:** A model tester, in a browser.
- **How it shows:** It did so whenever it deleted a record, though every later edit survived. Its count was also larger than the filter's, with no reason given.
- **Cause:** The notice was written for a restore, and had one title.
- **Fix:** The title follows what was lost. The console and the command line say that the counts include linked records.
- **Test:** `console.TestEachRecordsFateIsShownBeforeConfirming/bulk`.
