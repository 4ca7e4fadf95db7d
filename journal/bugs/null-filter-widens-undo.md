# A null in a selector widened an undo

- **Found by:** A model tester, as a lead.
- **How it showed:** `{"select":{"run":"7","prefix":null}}`, which a script's unset variable gives, undid all of the run.
- **Cause:** A `null` field counted as absent everywhere.
- **Fix:** A `null` in a rollback's `select` or a resolution's `filter` is `invalid`. Calls that only read still take it as absent.
- **Cost:** Programs that send `null` there must leave the field out.
- **Test:** `TestRefusalsSayWhatIsWrong` in `internal/base/apijson`.
