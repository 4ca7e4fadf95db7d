# The vote could split after a candidate's disk had stalled

- **Found by:** A model developer, in the simulation, while fixing [a stalled node that kept winning votes](stalled-node-wins-votes-it-cannot-use.md). It was not seen on real processes.
- **How it showed:** A node's disk stalled just as it was handed groups. With nodes that tick at the same moments, and eight groups handed over, some writes waited for 2.0 to 3.9 s in 8 of 30 runs. Nothing was lost. `TestAWriteStuckInAFormerLeaderIsGivenUp` once failed when a stuck leader took three terms to replace, probably for the same reason.
- **Cause:** The two sound replicas waited for Raft's random timers. If those ended within a round trip or two of each other, each voted for itself.
- **Fix:** [They campaign in turn](../slow-clusters.md#elections), and if they do so together, the first does not answer the second.
- **Test:** `TestNodesThatTickTogetherReplaceAStalledCandidateAtOnce`, in internal/verify/sim.
