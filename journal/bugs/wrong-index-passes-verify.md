# Wrong heads and index rows passed verify

- **Found by** a model tester, on release 0.1.0.
- **Showed as** an audit, an export and a rollback that were short through one replica whose rows had been edited, while `verify` said "Intact".
- **Cause:** nothing compared the rows with the history that they follow from.
- **Fix:** the scrub, `verify` and `checkpoint create` do (`store/crosscheck.go`). A difference is damage, and a copy replaces the rows.
- **Cost:** a look-up in the rows for each change that they read. [Tables](verify-passes-wrong-rows.md) and [rows for archived history](verify-skips-rows-of-archived-history.md) took other fixes.
- **Test:** `TestRowsThatDisagreeWithHistoryAreDamage`.
