# An undo logged that a recovery had lost its writes, when there had been none

- **Found by:** A model, by reading.
- **How it showed:** If a group finished a bundle's locks before the coordinator asked it to, the undo got the error for a torn transaction, and judged those units again.
- **Cause:** The group looked for the bundle's ID in each change, and each unit has its own.
- **Fix:** Outside a caller's repeat, a revert that committed no earlier counts as the member.
- **Cost:** None.
- **Test:** `txn.TestABundlesLaterUnitIsNotTakenForTorn`.
