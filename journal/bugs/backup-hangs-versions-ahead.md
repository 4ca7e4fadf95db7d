# No backup could be taken while versions were ahead of the clocks

- **Found by:** A model tester, on release 0.1.0.
- **How it showed:** After clocks that ran ahead were mended, `backup create` hung for a minute and failed.
- **Cause:** A leader waited for its clock to pass the cut, and a clock that is held up by a version stands still.
- **Fix:** The leader waits out the notice once, and then puts the barrier past the cut.
- **Cost:** None.
- **Test:** `TestABackupIsTakenWhileVersionsAreAheadOfTheClocks`.
