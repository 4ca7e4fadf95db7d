# Going back to a fenced standby refused the only good token, and named no other way

- **Found by** a tester (a model), on [the new way back](no-way-back-to-fenced-standby.md), before any release.
- **Showed:** With the serving nodes stopped, the takeover refused the token that the recovery had printed, and said to ask another node.
- **Cause:** That token's key is only in the history that is being given up. A fenced node cannot check it.
- **Fix:** The token is still refused. The refusal and the manual now name the two that work: one from before the fence, or one from `--rescue`.
- **Cost:** None.
- **Tests:** `sim.TestAnOperatorCanGoBackToAFencedStandby`.
