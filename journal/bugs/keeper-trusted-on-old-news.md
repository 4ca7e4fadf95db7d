# A node that had lost its `signin` counted as a keeper too soon

- **Found by** a model developer, when `TestANodeWithoutItsCopyDoesNotMakeAMajority` failed in 10 of 25 runs.
- **Showed:** Three nodes of five served a revoked token, although the one of them that had saved the revocation had since lost its file.
- **Cause:** A peer told that node that it had been sure a moment before the revocation, and the node took that as proof that its own copy was whole.
- **Fix:** A node ignores news from before its start. At first that held only for counting as a keeper. `TestSignInOutlivesItsShard` then failed once under the race detector, as a node that started within 2 s of a revocation was made sure by a peer that had not heard of it.
- **Cost:** None.
- **Test:** That test, which now makes every node sure just before the cut, and `TestAStartingNodeGoesByNoNewsFromBeforeItsStart`.
