# A provider's token was accepted four minutes before its `nbf`

- **Found by:** a model tester, as a lead.
- **How it showed:** As the title says.
- **Cause:** The library allows five minutes.
- **Fix:** The minute that `iat` gets applies to `nbf` too.
- **Cost:** None.
- **Test:** `TestAProvidersTokenWaitsForItsTime`.
