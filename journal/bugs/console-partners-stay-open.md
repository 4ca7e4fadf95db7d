# In the console's Review, settled linked conflicts still said open

- **Found by:** a model tester.
- **How it showed:** they did so until a reload.
- **Cause:** only the chosen row was redrawn.
- **Fix:** so is every row that the confirmed forecast names.
- **Cost:** none.
- **Test:** `TestEachRecordsFateIsShownBeforeConfirming/review` in internal/api/console.
