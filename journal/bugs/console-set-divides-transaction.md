# The console's Set erased linked edits with no warning, and divided a transaction by default

- **Found by:** a model tester.
- **How it showed:** with the others on Restore, later edits of linked records went unannounced. With the defaults, an account was refunded and its fee's line kept.
- **Cause:** the warning went by the conflict's own action. The editor began with the merged value, and the others with Keep.
- **Fix:** the forecast and the warning follow the choice for the others. That begins as Merge with the merged value, and as Keep with the current one.
- **Cost:** none.
- **Test:** `TestEachRecordsFateIsShownBeforeConfirming/set` in internal/api/console.
