# A new rule made nodes forget the provider's keys

- **Found by** a model tester.
- **Showed:** Tokens in use got 503 in an outage of the provider that followed a change of rules.
- **Cause:** The keys were kept with the whole of the settings.
- **Fix:** Main had already fixed it: the keys are kept while the issuer is the same.
- **Cost:** None.
- **Test:** `TestKeysOutlastAnOutageOfTheirEndpoint`.
