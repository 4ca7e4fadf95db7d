# A node in doubt about the time called a good causal token invalid

- **Found by:** the simulation.
- **How it showed:** A node with a slow wall clock started over slow links, guessed the time too early, and refused tokens from its peers as `invalid`.
- **Cause:** The bound on what is in the future left out the doubt.
- **Fix:** Within twice the span of its doubt, the node says `unavailable`.
- **Cost:** None.
- **Test:** `TestANodeInDoubtCallsNoTokenInvalidThatAPeerMayHaveIssued`.
