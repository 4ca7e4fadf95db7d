# Tokens were judged by the newest version, and not by the time

- **Found by:** a model tester.
- **How it showed:** After the clocks had been two hours ahead for a moment, an hour's token stayed expired, and new ten-second tokens did not expire.
- **Cause:** Expiry went by the hybrid clock, which never goes back.
- **Fix:** Expiry goes by the agreed time. The hybrid clock still orders tokens and revocations. The policy notes the latest expiry among the revocations that it has dropped, so none of those tokens comes back.
- **Cost:** If most clocks are set back, tokens that had expired by the later time are good again. Those issued while they were ahead have [their own page](setback-lengthens-tokens.md).
- **Test:** `TestTokensExpireByTheAgreedTimeOnceTheClocksAreMended`.
