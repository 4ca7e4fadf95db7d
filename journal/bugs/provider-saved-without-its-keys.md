# A provider was saved though its keys could not be fetched

- **Found by:** A model tester.
- **How it showed:** Every token then got 503, and no log said why.
- **Cause:** Only the discovery document was tried, and errors in renewing were dropped.
- **Fix:** Saving needs a key that can sign. A node logs the first failure of an outage, and its end.
- **Test:** `auth.TestAProviderWithNoKeysIsRefusedAndLoggedOnce`.
