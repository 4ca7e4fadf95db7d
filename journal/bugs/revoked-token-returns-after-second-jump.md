# A revoked token worked again after two jumps of the clocks

- **Found by:** A model tester, on a build between releases. It came from the fix of `tokens-expire-early-after-clocks-mended`.
- **How it showed:** All clocks were 5 h ahead and were mended. A token was issued and revoked. After a second jump of 2 h, with a change of the policy, it was accepted.
- **Cause:** Its revocation was dropped as expired. The note of that was dated by the agreed time, and the token by the versions, which were still ahead.
- **Fix:** The note is dated as tokens are.
- **Cost:** None.
- **Test:** `TestARevokedTokenStaysVoidThroughASecondSmallerJump` in the simulation.
