# `--from 1430` undid all of an actor's history

- **Found by:** A model tester, on release 0.1.0.
- **How it showed:** A time of day was read as a year, and 50 good records were deleted.
- **Cause:** Any four digits were a year, and a time before 1970 still counted as a bound.
- **Fix:** A year that no version can have is refused. A rollback refuses any bare year without `--all-time`, and a `from` before 1970 is no bound in any interface.
- **Cost:** None.
- **Test:** `TestPeriods`, `TestValidate`, `TestScripts/slips` in `internal/tools/cli`.
