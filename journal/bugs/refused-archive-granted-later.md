# The refusal of an archive's location was not remembered

- **Found by:** a model, from the code.
- **How it showed:** A repeat with the same key was granted once the location worked. The repeat of a granted request was refused once it did not.
- **Cause:** The node tried the location before it asked the control group, which keeps the outcomes.
- **Fix:** The refusal goes to the control group, where an earlier outcome stands.
- **Cost:** With a key, that refusal needs the control group.
- **Test:** `TestAnArchiveLocationHasOneOutcomeForItsKey`.
