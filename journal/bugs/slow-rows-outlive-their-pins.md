# A backup whose rows took over ten minutes could not finish

- **Found by:** A model tester, on release 0.1.0.
- **How it showed:** It began again three times, and failed.
- **Cause:** All groups' rows were pinned at once, and read four at a time. The later pins lapsed unused.
- **Fix:** The command renews the waiting pins every minute, and does not send a piece twice.
- **Cost:** None.
- **Test:** `TestRowsThatWaitTheirTurnAreKeptHeld`.
