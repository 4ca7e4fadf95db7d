# A cancel took the marks off open conflicts for a moment

- **Found by:** A tester (a model).
- **How it shows:** Just after the cancel of a started plan, its conflicts had no mark for 0.2 s, and `if_clean` passed.
- **Cause:** The plan's marks were ended before the real pass had saved its own.
- **Fix:** The call and the driver both have the trace saved first.
- **Cost:** Such a cancel waits up to 5 s for the trace. If that takes longer, the plan's other marks stay until it has ended.
- **Tests:** `sim.TestOpenConflictsKeepTheirMarksThroughACancel`.
