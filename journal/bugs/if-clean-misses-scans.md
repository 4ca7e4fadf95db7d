# `if_clean` misses the records of a scan

- **Found by:** A model tester, on real nodes.
- **How it showed:** An edit scans some rates, a plan marks one, and the edit then saves with `if_clean`. It is accepted, though after a get it is refused. So is a write or a transaction with the read set of that scan or of a lookup, or with the range in `scans`. A marked record that the job deleted is missed even by a scan after the plan, as no page shows it. The trace does list those writes as `derived`.
- **Cause:** `cleanItem.keys` in internal/api/service/clean.go has the keys that an item writes, checks or names in `reads`, and no range. A page's read set says only whether one of its rows came with a mark. A Python transaction is refused, as it checks each row that it listed.
- **Fix:** The called node asks every leader about the item's scans and lookups. Marks are kept by a hash of the key, so the conflict indexes name a range's damaged keys, and the marks say which count now (`index/ranges.go`). A group with no mark answers at once.
- **Lookups:** A record that the job moved or deleted is not in the field's index, and the trace counts it as read. Judging every damaged key under the prefix would cost each save seconds in a large undo. So a leader places them once, follows their changes, and forgets them a minute after the last question (`index/places.go`). The first such save pays for that, and the memory, about 200 bytes a key, has no bound of its own.
- **Turned down:** Reading each range again. It shows no deletion, and costs as much as the scan even with no mark anywhere.
- **Tests:** `testIfCleanAfterAnEarlierScan` and `testIfCleanAfterALookup` in internal/verify/spec.
