# A spent follower forgot its debts at a restart

It was what remained of [backlog-fills-spent-follower](backlog-fills-spent-follower.md).

- **Found by:** A model developer, by reading. It was reproduced in a test that clears the debts, and not on processes.
- **How it showed:** The follower took as much of its backlog again, with no checkpoint between, and went into the last sixteenth of its reserve.
- **Cause:** The debts were only in memory.
- **Fix:** A replica that starts on a spent disk owes all of its log past its last checkpoint.
- **Cost:** With a long log, it may take no backlog and no orders until its first checkpoint, within 30 s.
- **Test:** `TestASpentFollowerStillOwesAfterARestart`, in internal/replication/replica.
