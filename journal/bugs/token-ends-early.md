# A good token is refused before its time

- **Found by:** A model tester, on real nodes.
- **How it shows:** One node runs while the others are off. They start without it, and issue a token. When it returns, the token ends early by as long as that node ran alone. And if a provider's key server gives a `Date` past its tokens' expiry, its users cannot sign in. The error names the clock.
- **Cause:** A token also ends by the cluster's running time, or the provider's clock, so that [setting the time back revives none](setback-lengthens-tokens.md#an-expired-token-worked-again).
- **Why it is open:** The nodes see the same after a real setback, and that page has the other rules that were weighed. An early end lets nobody in. Issue the token again, or mend the key server's clock.
- **Test:** `TestANodeThatRanAloneEndsNoTokenEarly` in internal/verify/sim is expected to fail. `auth.TestAProvidersTokenExpiresByItsOwnClockToo` shows the second case.
