# After a finalize, a token of 0.1.0 outlives its issuer's revocation

- **Found by:** A model that read the code. Another showed it.
- **How it showed:** On three real nodes. Under 0.1.0, the operator `olga` issued a token. After an upgrade and a finalize, revoking `olga` succeeded and stopped her own token, but not that one. With no finalize, both ended. Release 0.3.0 does the same.
- **Cause:** Tokens of 0.1.0 name no issuer, so `Service.Revoke` looks for them in history. It does so only if the layout's format is zero, or the policy shows a provider of 0.1.0. The first finalize sets that format.
- **Fix:** Such tokens [are refused](../two-formats.md#tokens), with all that go back to them, so a revocation looks for nothing.
- **Test:** `TestWhatGoesBackToAnUntracedTokenIsRefused` and `TestFromTheFirstRelease` in internal/verify/compat/upgrade, on real nodes. `auth.TestOnlyWhatGoesBackToTheFirstTokenOrARescueIsAccepted`.
