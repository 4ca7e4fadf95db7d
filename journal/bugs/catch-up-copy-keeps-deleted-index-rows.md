# A replica that caught up by a copy kept a deleted index's rows

- **Found by:** A model tester, on real processes.
- **How it showed:** A node was down while an index on `salary/` was deleted, and came back through a sequel. A later index on `claim/` gave salary records through that node.
- **Cause:** The same call of `Layer.Drop` as in [a split](split-keeps-deleted-index-rows.md). Every index row that had been deleted while the node was away survived.
- **Fix:** That page's. Stale rows of a living index only name candidates too many, with one exception: an older form of the last folded departure could be folded again, over the later one. Folding now goes on after that row.
- **Cost:** None.
- **Tests:** `TestASequelTakesAwayTheRowsThatWereDropped` in internal/store, and `TestAStaleDepartureIsNotFoldedOverALaterOne` in internal/query/upkeep.
