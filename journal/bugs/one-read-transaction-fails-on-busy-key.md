# A transaction that only got one busy record failed

- **Found by:** A model tester, in an unreleased fix.
- **How it showed:** Beside a plain writer, it ran again until its time was up.
- **Cause:** The fix for two states of one record checked every run that saved nothing.
- **Fix:** A run that has met one key, and no list, is not checked.
- **Cost:** None.
- **Test:** `TestAllClientsAgreeWithTheModel` in `client`.
