# A node that woke from a pause served a revoked token

- **Found by** a model tester.
- **Showed:** Writes that were sent 12 s after the revocation to a stopped process were applied when it woke.
- **Cause:** Writes and plain reads did not check the age of the policy, so they raced the first poll.
- **Fix:** [Every call needs a confirmed policy](stall-at-start-accepts-revoked-token.md). The age is taken by the monotonic and the wall clock, as the first misses a suspended machine's sleep.
- **Cost:** The first requests after a pause of over a second may wait for one poll.
- **Test:** `TestANodeThatComesBackServesNoRevokedToken`.
