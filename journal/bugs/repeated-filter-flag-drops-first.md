# A second flag replaced the first

- **Found by:** A model tester, on release 0.1.0.
- **How it showed:** With `--run` or `--keys-file` twice, an undo or an audit was silently short.
- **Cause:** The last value of a flag won.
- **Fix:** One check refuses a second, different value for any flag that does not add up, other than a few that choose no data.
- **Cost:** None.
- **Test:** `TestScripts/slips` in `internal/tools/cli`.
