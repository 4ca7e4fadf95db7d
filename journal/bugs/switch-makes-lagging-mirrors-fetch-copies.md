# A follower that lags at a switch must fetch copies

- **Found by** a tester (a model).
- **Showed:** After a switch, a slow node of the old region needed a copy of each of its groups.
- **Cause:** The new region's logs begin at the switch, and so did the lines from which the other old replicas answered.
- **Fix:** Those answer from their old Raft logs, up to what is committed, until the caller has reached their lines.
- **Cost:** None.
- **Test:** `TestAFollowerThatLagsAtASwitchNeedsNoCopy`, in internal/verify/sim.
