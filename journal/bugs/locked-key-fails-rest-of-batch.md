# A key that became stuck failed the rest of its batch

- **Found by:** A model tester.
- **How it showed:** Just after a deciding shard was lost, a batch that began with a locked key got that key's error for its other keys in the same group.
- **Cause:** A key that was already stuck failed alone. One that became stuck during the wait ended the whole request.
- **Fix:** After the wait the request is judged again, and so meets the first case.
- **Cost:** None.
- **Tests:** `sim.TestAKeyThatBecomesStuckFailsAloneInItsBatch`.
