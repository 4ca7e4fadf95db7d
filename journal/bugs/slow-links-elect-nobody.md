# A group that had long had no leader elected none over slow links

- **Found by** a model developer, while running another bug's script with round trips of 170 ms. A candidate began about eleven terms a second, and the group had no leader for over 40 s.
- **Cause.** After 1.6 s with no leader, the first live voter campaigns at every tick of 50 ms. It did so as a candidate too, which threw away the votes that were on their way.
- **Fix.** A candidate waits for its votes, or for Raft's timer.
- **Cost.** A candidate whose votes are lost tries again after 0.8 to 1.6 s.
- **Test.** `TestAGroupElectsALeaderOverSlowLinksAfterAnOutage`.
