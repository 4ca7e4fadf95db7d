# The console said that linked records were settled, while it deleted one and left another open

- **Found by:** a model tester.
- **How it showed:** a merge deleted a ledger line with no word, and left open an order that was listed under "Settled together with". Keep on a unit of 1,201 keys said the same, and settled one. One Restore dialog said both that linked records were settled too, and that it could be restored only alone.
- **Cause:** the detail lists the set that a restore takes back, and the console took that for every action's.
- **Fix:** given an action, the detail has a forecast, made from the drafts that the resolve itself would write. The dialog shows each record's fate, or the refusal, and cannot be confirmed before that.
- **Cost:** opening a dialog on a linked conflict searches its set again. Fields are compared for the first 50 records that change.
- **Test:** `TestEachRecordsFateIsShownBeforeConfirming/merge`, `/large` and `/outside` in internal/api/console.
