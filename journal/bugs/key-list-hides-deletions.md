# A rollback's list of keys did not say which records it deletes

- **Found by:** a model tester.
- **How it showed:** of 36 deletions the preview named five, and the list called all of them reverted.
- **Cause:** the list is read from the trace, which does not know of deletions.
- **Fix:** each reverted key is looked up in its stored decision, and has `deleted`. The console and the command line show it.
- **Cost:** it needs format 4, and a pass from format 3 on. `rollback keys` has a third column, unless the rollback is known to delete nothing.
- **Test:** `TestEachRecordsFateIsShownBeforeConfirming/plan` in internal/api/console.
