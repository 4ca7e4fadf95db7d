# Two of three nodes elected no leader while one of them synced slowly

- **Found by:** A model tester, on real processes with delayed syncs.
- **How it showed:** One node's syncs were slow, and the leader was killed. Writes resumed after 7.5 s with syncs of 200 ms, 15 s with 300 ms, 11 to over 45 s with 500 ms, and not within 45 s with 1 s. With every disk that slow, some runs stalled before any kill. Nothing was lost.
- **Cause:** A vote waits for several syncs, which outlasted Raft's fixed timer of 0.8 to 1.6 s, so the candidate started again. After 1.6 s with no leader, a replica also campaigned against the candidate that it had just voted for.
- **Tried:** Ending only that second campaign brought 200 and 300 ms down to 4 to 6 s, and left 500 ms with no leader. A timer four times as long as well took 16 s there, and would slow other elections.
- **Fix:** A voter and its candidate [wait for as long as a majority's syncs take](../slow-clusters.md#elections).
- **Test:** `TestTwoOfThreeElectALeaderThoughOneSyncsSlowly`, in internal/verify/sim.
