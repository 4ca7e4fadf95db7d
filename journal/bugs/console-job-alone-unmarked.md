# The console did not say that a bulk job divides transactions

- **Found by:** a model tester.
- **How it showed:** a dry run with "Settle each record alone" looked like any other, as did its confirmation.
- **Cause:** the job's `alone` was passed on and never drawn.
- **Fix:** the job's page, its confirmation and the list of jobs say so.
- **Cost:** none.
- **Test:** `TestEachRecordsFateIsShownBeforeConfirming/alone` in internal/api/console.
