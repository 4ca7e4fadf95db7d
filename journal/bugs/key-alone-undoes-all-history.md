# A selector of keys alone undid all their history

- **Found by:** A model tester, on release 0.1.0.
- **How it showed:** `rollback start --key K` deleted the record.
- **Cause:** Only some filters needed a bound.
- **Fix:** Every filter needs `run`, `from` or `all_time`.
- **Cost:** Callers who meant it must add `all_time`.
- **Test:** `TestValidate`, `TestScripts/slips` in `internal/tools/cli`.
