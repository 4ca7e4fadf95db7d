# The token that applied a recovery outlived its revocation and its expiry

- **Found by:** A model tester, on real processes, before any release.
- **How it showed:** After a recovery that voided all tokens, the one that had applied it still got new tokens once it was revoked by ID or had expired. It could also apply another plan.
- **Cause:** The policy spared it for an hour by its hash, under claims that had neither its ID nor its expiry.
- **Fix:** Those claims have both, and its issuers. Once it has a successor it can only repeat the same plan.
- **Test:** `TestAVoidTokenRecoversOnlyUntilItIsReplacedRevokedOrExpired`, in internal/access/signin.
