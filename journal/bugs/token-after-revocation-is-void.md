# A provider's token from just after its subject's revocation is void

- **Found by** a model tester.
- **Showed:** A user who signs in again at once is refused.
- **Cause:** A provider's clock may be up to a minute ahead, so a revocation covers tokens that are dated up to a minute later.
- **Fix:** None; it is open. A token from just after the revocation is the same, bit for bit, as one from before it by a clock that is ahead, so accepting the first accepts the second. The `Date` header of the provider's replies could stand in for its clock, but may come from a proxy.
- **Cost:** A revoked user can sign in again only after a minute.
- **Test:** `TestATokenFromJustAfterARevocation`, which is expected to fail.
