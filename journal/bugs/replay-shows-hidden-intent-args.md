# A replay showed a limited token an intent's arguments

- **Found by:** a tester (a model).
- **Showed:** Audits hide them, as they may tell of other records. A dry replay's calls had them.
- **Cause:** Nothing applied that rule to calls.
- **Fix:** For a token with prefixes, work with arguments is `forbidden`. [The design](../replay-only-conflicts.md) has the reasons.
- **Cost:** Nearly every replay needs a token with no prefixes.
- **Test:** `replay.TestALimitedTokenStaysWithinItsPrefixes`.
