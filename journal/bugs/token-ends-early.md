# A good token is refused before its time

- **Found by:** A model tester, on real nodes.
- **How it shows:** The clocks move ahead while all nodes are off: they start ahead, or they had stepped back while the nodes ran and are put right in the stop (`rolling-clocks-end-good-tokens`). Tokens end early by that much, or a week at most. And if a provider's key server gives a `Date` past its tokens' expiry, its users cannot sign in. The error names the clock.
- **Cause:** A token also ends by the cluster's running time, or the provider's clock, so that [setting the time back revives none](setback-lengthens-tokens.md#an-expired-token-worked-again). The running time [takes in a spell off](token-expired-while-off-works-again.md), which only the clocks can tell.
- **Why it is open:** The nodes see the same after a real setback, and those pages have the other rules that were weighed. An early end lets nobody in. Issue the token again, or mend the key server's clock.
- **Fixed:** A node that had run while the others were off used to end tokens early at its return. `TestANodeThatRanAloneEndsNoTokenEarly` in internal/verify/sim.
- **Test:** `TestAStartWithTheClocksAheadEndsNoTokenEarly` there is expected to fail. `auth.TestAProvidersTokenExpiresByItsOwnClockToo` shows the second case.
