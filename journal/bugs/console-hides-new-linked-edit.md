# After a refused Restore, the console did not show the linked edit that caused it

- **Found by:** a model tester.
- **How it showed:** a clerk edited a linked record again. Restore was refused, the reloaded page looked the same, and the next Restore erased the edit.
- **Cause:** a linked record's row had only the names of actors and fields.
- **Fix:** the page compares linked versions with those that it first drew, and shows the records that differ. Each row has its last change's time, and the dialog has the values that would be lost. The rows' keys also keep their width on a phone.
- **Cost:** none.
- **Test:** `TestEachRecordsFateIsShownBeforeConfirming/moved` in internal/api/console.
