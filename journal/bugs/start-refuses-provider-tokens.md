# A node that started alone called a provider's tokens `unauthenticated`

- **Found by** a model tester.
- **Showed:** It said that they were issued in the future, and blamed the provider's clock.
- **Cause:** They were judged as of 1970. An issuer that the node had not yet heard of was refused in the same way.
- **Fix:** Until the time is agreed they are judged by the wall clock, and a refusal is `unavailable`. Before any other refusal of a provider's token, the node asks for the newest policy.
- **Cost:** Refusing a provider's token that is not in the cache takes a round trip.
- **Test:** `TestAProvidersTokenIsRefusedOnlyByANodeThatCanJudgeIt`.
