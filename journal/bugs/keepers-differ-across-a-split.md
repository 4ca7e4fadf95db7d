# Changing the members during a split let the far side miss a revocation

- **Found by:** a model, from the code.
- **How it showed:** Two nodes of five let two more join, and acknowledged a revocation as four of seven. The other three were still a majority of five. Nodes that were removed while cut off answered a revoked token for the past.
- **Cause:** Each node took the keepers from its own layout.
- **Fix:** The policy names its keepers, and they change as Raft's voters do: half of the old set and half of the new must save a change, until half of the old know of the new. Removed nodes are not waited for. That is safe because a majority of keepers now counts only while the asker or one of them leads a group, which removed nodes cannot.
- **Cost:** Two versions of `_signin` for each change among the keepers. Nodes that lead nothing and cannot reach the policy's shard no longer answer for the past.
- **Test:** `TestNodesThatJoinDuringASplitAcknowledgeNoRevocation` and `TestNodesThatAreRemovedDuringASplitServeNobody`.
