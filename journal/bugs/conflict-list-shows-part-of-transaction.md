# A list of conflicts can show part of a transaction across groups

Open.

- **Found by:** A model tester's record of clients' requests under faults, and then reproduced in the simulation.
- **How it showed:** A list lacked some of the keys that one transaction had tainted. A detail showed a conflict as open after its linked resolve had committed. A bulk job skips such a key as changed. Lists as of later moments are right.
- **Cause:** A member of a transaction across groups has a version above its commit time, by milliseconds as a rule, and by as long as a fault keeps its lock. Reads go by commit time. The trace's spans (`History.addRun` in internal/rollback/trace) and the heads in internal/conflict (`VersionAt`) go by version, so an `as_of` between the two misses the member.
- **Why it is open:** For one key, versions are in commit order, so its cut could be raised to `Group.VersionShown`. But a reader waits only until the trace is saved through `as_of`, and the member's span lies above that. A fix must also make sure of that span, and change lists, groups, details, paths and resolves alike. It has not been tried.
- **Test:** `TestAConflictListShowsAllOfATransactionOrNone` in internal/verify/sim is expected to fail. The detail and the bulk job have no test.
