# A write whose result could not be printed looked like a failure

- **Found by:** A model tester, on release 0.1.0.
- **How it showed:** With its output on a full disk, `recant put` exited 1 and did not say that the write was applied.
- **Cause:** The error of the last flush was reported like any other.
- **Fix:** The message says that the change was applied, with a write's version.
- **Cost:** None.
- **Test:** `TestScripts/slips` in `internal/tools/cli`.
