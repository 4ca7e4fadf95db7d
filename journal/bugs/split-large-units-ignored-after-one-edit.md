# One edit made a large unit ignore `split_large_units`

- **Found by:** A model tester.
- **How it showed:** A unit of 4 MB had one edited key. The plan gave no warning, and the rollback reverted none of the other 500.
- **Cause:** `fateOf` (internal/rollback/decide) stopped at the first conflict, before it had the size. Only units with too many keys had a `shared_key`.
- **Fix:** The size comes first, and counts an edited key as if it were not. Groups note the most shared key of such a unit in their tallies.
- **Cost:** The values of edited keys are read too, from the archive if they are there. The key is named from format 4.
- **Tests:** `sim.TestALargeUnitStaysSoAfterAnEdit`.
