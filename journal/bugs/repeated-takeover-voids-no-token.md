# A takeover that was repeated with `--tokens void` reported success, and voided nothing

- **Found by** a tester (a model), on release 0.5.0.
- **Showed:** After a takeover with `--tokens keep`, the same plan with `--tokens void` exited with 0, and a revoked token still wrote.
- **Cause:** A request with the last plan's ID counted as a repeat, and the ID leaves out the choice of tokens.
- **Fix:** The repeat is refused unless the plan's policy did void the tokens, and says to rotate and retire the keys. A repeat's reply now says truly whether tokens were voided.
- **Cost:** None.
- **Tests:** `sim.TestARepeatedTakeoverSucceedsOnlyIfItsTokensAreAsAsked`.
