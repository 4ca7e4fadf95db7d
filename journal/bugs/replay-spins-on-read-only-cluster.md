# A replay on a read-only cluster never ended

- **Found by:** a tester (a model).
- **Showed:** It ran its functions for ever, with no error.
- **Cause:** A failed turn dropped its session, so its repeat succeeded with the same calls.
- **Fix:** The session keeps the writes that failed, and a repeat tries those again. Pages of calls follow the caller's pace, so slow functions do not outlast it either. [The design](../replay-only-conflicts.md) has the reasons.
- **Cost:** None known.
- **Test:** `replay.TestALastingErrorIsRepeatedUntilItsCauseIsGone`, `TestNoPageOfCallsOutlastsItsSession`.
