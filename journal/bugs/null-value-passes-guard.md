# A value of null passed for an absent record

- **Found:** by a model tester, before guards were released.
- **How it showed:** A job that put `null` passed `after == null || …`, and `before == null` let such a record be overwritten.
- **Cause:** A rule saw both as CEL's `null`.
- **Fix:** A rule that looks at such a value fails, which is a breach. A delete still passes the usual rule, as `||` outweighs a failure.
- **Test:** `TestTheRatioOfAPremium`.
