# The console asked for more than a token with prefixes may see

- **Found by:** a model tester.
- **How it showed:** a transaction inside the prefixes, and "See yours", gave "Your token does not allow this".
- **Cause:** audits and counts need a prefix from such a token, and the console gave none.
- **Fix:** it asks under each of the prefixes, and "See yours" opens the list. Only nodes know the prefixes of a provider's token, so its user types one.
- **Cost:** a call for each prefix.
- **Test:** `TestTheConsoleFindsWhatItShows/auditor` and `/resolver` in internal/api/console.
