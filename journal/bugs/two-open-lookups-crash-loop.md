# Two open lookups in one write made every later rollback crash the nodes

- **Found by:** A model tester.
- **How it showed:** An edit declared "premium below 1000" and "premium from 1000". Each leader whose trace came to that change panicked, and did so again after every restart.
- **Cause:** `readset.Join` made the two into one lookup with neither bound. A lookup takes its type from a bound, so `fieldrange.Of` indexed an empty sort key. Nothing checked the joined form, and nothing kept a trace's panic from ending the process.
- **Fix:**
  - A join leaves a lookup one of its bounds, and what has been joined is checked again before it is stored.
  - A stored lookup with no bound reads every record that has its field.
  - A panic in a trace, a background task or a group's part of a read now fails that work and logs its stack (package `contain`).
- **Cost:** The type of a stored lookup is lost, so it may be flagged for a record whose field has another type. Such a pair now counts as two of a write's reads.
- **Not chosen:** Containing every panic. When a trial made a read inside Pebble panic, the simulated node hung. So a panic that begins in storage, replication or scheduling, or under a group's write lock, still ends the node.
- **Tests:** `readset.TestJoinedScansAreValidAndReadTheSameRecords`, `upgrade.TestARollbackPassesAStoredLookupWithNoBound`, which has 0.3.0 write the change, `trace.TestAPanicFailsOneAttemptOfATrace`, `fanout.TestAPanicInLongWorkFailsItsCall` and the tests of `contain`.
