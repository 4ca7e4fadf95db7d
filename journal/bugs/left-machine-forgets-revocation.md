# A node that goes back to a machine that it left can hide a revocation

- **Found by:** a model, while fixing `old-image-forgets-revocation`.
- **How it showed:** A node moves to another machine, saves a revocation there, and goes back to its old folder on the first, which has not rebooted. If the other nodes that saved the revocation are cut off, with the policy's shard, it makes a majority that serves the token.
- **Cause:** The old folder and the old mark agree, and none of the nodes in reach need have heard of the move.
- **Fix:** None; it is open. Only the others could know, so each start without a mark would have to be recorded with most keepers before the node's saves count. Nothing could then be revoked after a reboot of all nodes with one still down.
- **Cost:** Delete `signin` before going back.
- **Test:** `TestAMachineThatWasLeftDoesNotMakeAMajority`, which is expected to fail.
