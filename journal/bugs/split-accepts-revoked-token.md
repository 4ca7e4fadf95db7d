# The far side of a split served a revoked token

- **Found by** a model tester; the manual listed it as a limit.
- **Showed:** Three nodes of six went on serving their shards to a token that the other three had revoked.
- **Cause:** Any leader's second-hand copy counted as news, however old it was.
- **Fix:** A second-hand answer carries its age, and [the keepers' two quorums overlap](stall-at-start-accepts-revoked-token.md). Either the far side stops serving, or the revocation is not acknowledged.
- **Cost:** In an even split, the side without the policy's shard serves nothing.
- **Test:** `TestTheFarSideOfASplitServesNoRevokedToken`, `TestARevocationThatMostNodesCouldMissIsNotAcknowledged` and `TestANodeWithoutItsCopyDoesNotMakeAMajority`.
