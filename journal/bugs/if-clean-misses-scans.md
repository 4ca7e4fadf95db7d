# `if_clean` misses the records of a scan

- **Found by:** A model tester, on real nodes.
- **How it shows:** An edit scans some rates, a plan marks one, and the edit then saves with `if_clean`. It is accepted, though after a get it is refused. So is a write or a transaction with the read set of that scan or of a lookup, or with the range in `scans`. A marked record that the job deleted is missed even by a scan after the plan, as no page shows it. The trace does list those writes as `derived`.
- **Cause:** `cleanItem.keys` in internal/api/service/clean.go has the keys that an item writes, checks or names in `reads`, and no range. A page's read set says only whether one of its rows came with a mark. A Python transaction is refused, as it checks each row that it listed.
- **Why it is open:** Marks are kept by a hash of the key, so no leader can say whether a range has one. Reading each range again, with its deletions, would cost every save of an edit as much as its scans. The conflict indexes of the rollbacks that mark are in key order, and may be the better place to ask.
- **Test:** `testIfCleanAfterAnEarlierScan` in internal/verify/spec is expected to fail.
