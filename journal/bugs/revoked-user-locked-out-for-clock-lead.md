# After clocks were ahead, a revoked provider's user is locked out for as long as the lead

Open.

- **Found by:** A model tester.
- **How it shows:** All clocks were five hours ahead for a moment, and were mended. Then `oidc:ann` was revoked. Her token from 68 s later was refused, by a revocation dated five hours ahead. The manual says that she can sign in again after a minute. No revoked token gets in.
- **Cause:** `revoke` (internal/api/service/revoke.go) stores the signer's `Stamp`, which stays ahead. `Policy.Refuses` compares that with the provider's `iat`, which is real time.
- **Fix:** One was tried and undone. It spared the tokens that were dated in times which the cluster's clock had jumped over, and [let revoked tokens in](spared-period-revives-revoked-token.md). Storing the agreed time alone does so too. A token from a time when the clocks were wrong can have the same `iat` as a new one, so no rule on dates can tell them apart.
- **Test:** `TestARevokedUserSignsInAgainAfterTheClocksWereAhead`, in internal/verify/sim, which is expected to fail.

## Why no fix is safe

The cluster's clocks show 14:00 for a moment and are set back to 9:00, when the user is revoked. At 10:00 the cluster is shown, for the first time, a token that is dated 10:00. Take two worlds:

| | The provider's clock | The token was issued | It must be |
| --- | --- | --- | --- |
| A | Was always right | After the revocation | Accepted |
| B | Was ahead too, as it has the same source of time | Before it, and was stolen and kept | Refused |

The bytes are the same, and [nothing else that the cluster sees](token-after-revocation-is-void.md#why-no-fix-is-safe) need differ. So it refuses in both. Until the time has caught up, an operator can give the user a token of the cluster's own, under another subject.
