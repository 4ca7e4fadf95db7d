# A machine that had been suspended called good tokens `invalid`

- **Found by** a model tester.
- **Showed:** For some seconds after it woke, fresh causal tokens were "in the future".
- **Cause:** The monotonic clock does not count a suspension, so the node's time was behind until its peers had corrected it.
- **Fix:** A timestamp is `invalid` only if it is also ahead of the wall clock and of the newest version. Otherwise it is waited for, and then gets `unavailable`.
- **Cost:** A node whose wall clock is ahead says `unavailable` of some tokens that are in the future.
- **Test:** `TestANodeThatHasSleptCallsNoTokenInvalid`.
