# After a finalize, a token of 0.1.0 outlives its issuer's revocation

- **Found by:** A model that read the code. Another showed it.
- **How it showed:** On three real nodes. Under 0.1.0, the operator `olga` issued a token. After an upgrade and a finalize, revoking `olga` succeeded and stopped her own token, but not that one. With no finalize, both ended. Release 0.3.0 does the same.
- **Cause:** Tokens of 0.1.0 name no issuer, so `Service.Revoke` looks for them in history. It does so only if the layout's format is zero, or the policy shows a provider of 0.1.0. The first finalize sets that format.
- **Fix:** None yet, and none was tried. If every revocation looked, each would need every shard, and perhaps the archive, in any cluster. A better fix would note in the policy that there are no such tokens. Until then, revoke them by their IDs.
- **Test:** `service.TestATokenOfTheFirstReleaseEndsWithItsIssuerAfterAFinalize`, which is expected to fail.
