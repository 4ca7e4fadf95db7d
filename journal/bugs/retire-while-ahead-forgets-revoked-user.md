# Retiring keys while the clocks were ahead brought back a provider's revoked token

- **Found by:** A model tester, on a build between releases. It came from the fix of `tokens-expire-early-after-clocks-mended`.
- **How it showed:** Keys were retired while all clocks were two days ahead. Once they were mended, a revoked user's token was accepted.
- **Cause:** `Retire` drops a subject's revocation once it looks a day old, and kept no trace of it.
- **Fix:** The policy keeps the latest moment that it has dropped, and accepts no provider's token from up to then.
- **Cost:** After such a jump, the provider's other users from before that moment sign in again.
- **Test:** `TestAProvidersRevokedTokenStaysVoidIfKeysAreRetiredWhileTheClocksAreAhead` in `auth`.
