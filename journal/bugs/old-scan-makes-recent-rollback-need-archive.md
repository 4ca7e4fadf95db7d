# One declared scan of an old moment made recent rollbacks need the archive

- **Found by:** A model tester, declaring a report's scan as of an archived moment.
- **How it showed:** With the archive down, the undo of changes that were seconds old stayed `running`, and its conflict list was `unavailable`.
- **Cause:** For each scan, the trace read the members of transactions that are stored just past its moment.
- **Fix:** The rows of commit times, which are local, bound those members' versions. If all are below the group's first taint, the trace does not read them.
- **Left:** The path to a change that declared such a scan still reads them.
- **Cost:** None.
- **Test:** `TestAScanOfAnArchivedMomentHoldsUpNoRecentRollback` in internal/verify/sim.
