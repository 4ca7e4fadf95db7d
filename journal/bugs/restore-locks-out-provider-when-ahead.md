# A restore locked out the provider's users while versions were ahead

- **Found by:** A model tester, in the fix of `restore-undoes-later-revocations`, before it reached the main branch.
- **How it showed:** The old cluster's clocks had once been 20 minutes ahead. The restored one refused every new token of the provider's as too old.
- **Cause:** The moment of the restore was taken from its record's version, which is above the backup's cut.
- **Fix:** The record holds the agreed time, and the sign-in record goes by that.
- **Cost:** None.
- **Test:** `TestARestoreOfVersionsThatAreAheadLocksNobodyOut`.
