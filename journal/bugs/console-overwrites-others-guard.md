# The console overwrote a guard that another operator had just saved

- **Found by:** A tester (a model), in a browser.
- **How it showed:** Add and Change replaced it, and brought back one that had been removed.
- **Cause:** The dialog went by the list as it was when it opened.
- **Fix:** Add, Change and Remove read the guard again just before they send, and refuse if it differs.
- **Cost:** One more call. The API has no condition for a guard, so two saves within one round trip of each other can still cross.
- **Test:** `console.TestAGuardThatAnotherOperatorHasChangedIsLeftAlone`.
