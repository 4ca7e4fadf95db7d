# A machine that had been suspended called good tokens `invalid`

- **Found by** a model tester.
- **Showed:** For some seconds after it woke, fresh causal tokens were "in the future", and its versions were up to a second older than their requests.
- **Cause:** The monotonic clock does not count a suspension, so the node's time was behind until its peers had corrected it.
- **Fix:** On Linux the clock adds the time asleep, which it reads from the boot clock whenever the wall clock jumps. And a timestamp is `invalid` only if it is also ahead of the wall clock and of the newest version. Otherwise it is waited for, and then gets `unavailable`.
- **Cost:** Each reading of the clock reads the wall clock too. A node whose wall clock is ahead says `unavailable` of some tokens that are in the future.
- **Test:** `TestASuspensionCountsAsTimeAndAStepOfTheWallClockDoesNot` and `TestANodeThatHasSleptCallsNoTokenInvalid`.
