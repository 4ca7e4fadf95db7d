# A Java job with an intent was replayed once for each record

- **Found by:** A tester (a model), on real nodes.
- **How it showed:** An uplift of 5 became 10 or 15, with nothing open.
- **Cause:** Every save of `editEach` or `write` carried the view's one intent.
- **Fix:** One check refuses an intent on several saves, for those and for edits.
- **Cost:** Such a job must give each save its own intent, or be a transaction. Saves that 0.5.0 stored so are still replayed wrongly, unless the replay is given no function of that name.
- **Test:** `RecordsTest.anIntentIsRefusedOnSeveralSaves`.
