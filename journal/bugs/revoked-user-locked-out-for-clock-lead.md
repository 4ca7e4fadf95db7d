# After clocks were ahead, a revoked provider's user is locked out for as long as the lead

Open.

- **Found by:** A model tester.
- **How it shows:** All clocks were five hours ahead for a moment, and were mended. Then `oidc:ann` was revoked. Her token from 68 s later was refused, by a revocation dated five hours ahead. The manual says that she can sign in again after a minute. No revoked token gets in.
- **Cause:** `revoke` (internal/api/service/revoke.go) stores the signer's `Stamp`, which stays ahead. `Policy.Refuses` compares that with the provider's `iat`, which is real time.
- **Fix:** None was tried, for lack of time. The tester suggests storing the agreed time too, and using that for a provider's tokens.
- **Test:** `TestARevokedUserSignsInAgainAfterTheClocksWereAhead`, in internal/verify/sim, which is expected to fail.
