# An emptied node compared every part of live state with every other

- **Found by** a model tester, with an archive, 12 groups and 346 parts.
- **Showed as** a node that voted in 9 or 10 of the groups after a minute.
- **Cause:** a part that arrived was compared with all of the same size, in case an heir had its twin. Parts are cut at one size.
- **Fix:** only a part with the same count of records, length and index checksum is offered. The lists in memory have those. The bytes still decide.
- **Measured** under the drill, in [the journal](../archive-limits.md#an-emptied-node).
- **Test:** `TestAnEmptiedNodeComparesNoLivePartsOfUnrelatedGroups`: 389 comparisons for 41 parts before, and none now.
