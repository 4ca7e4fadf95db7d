# Keepers confirm a dropped history's sign-in policy while its shard has no leader

- **Found by:** A model, by reading [an earlier fix](kept-history-ignores-its-revocations.md), and then in the simulation.
- **How it showed:** Of seven nodes, three held `_signin`. ann was revoked. Two of the three were vouched for by mistake, one from an older image, and there bob was revoked. Those two were then emptied, to keep the third's history. Until that one was vouched for, a node that lacked the shard served ann's token on the other shards. Afterwards none did.
- **Where it did not:** With three nodes and the runbook's steps, which empty all the others, none of 900 reads with ann's token around the vouch was served.
- **Cause:** Keepers pass the latest version round, which is the dropped history's. Only the shard's leader can tell that the record is another.
- **Fix:** A recovery goes on from [the newest copy on any listed disk](../gaps.md), so the keepers' revocation outlasts the wrong vouch. Going back to a fenced disk voids every token.
- **Test:** `TestARevocationThatOnlyTheKeepersHaveOutlastsAWrongVouch`, in internal/verify/sim.
