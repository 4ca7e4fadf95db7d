# A resolve of an old conflict made a recent conflict's merge need the archive

It was one of two paths that remained of [recent-rollback-waits-for-archive](recent-rollback-waits-for-archive.md).

- **Found by:** A model developer, by reading, and then reproduced in the simulation.
- **How it showed:** A job changes a record, and someone then merges or restores an older rollback's conflict on it, whose changes are archived. With the archive down, the detail of the job's own conflict was `unavailable`, and a bulk restore waited. [The manual](../../docs/archive.md#what-never-waits-for-it) says that recent conflicts do not wait.
- **Cause:** To decide whether to offer a merge, `holdsDrawn` and `replacesWhole` (internal/conflict/review) read down to the versions that the resolve read. Their failure failed the whole analysis.
- **First fix:** The review leaves only the merge undecided. The detail says so in `no_merge`, groups by actor or field are counted, and a bulk restore goes on. Such findings stay out of the cache.
- **Second fix:** From format 4, a merge or a restore notes in its row that what it read is on its line, and which of those versions has its value. A line never changes, so later reviews go by that (shortcuts.go). To skip the check could have offered a merge that brings back a bad value.
- **Cost:** 8 bytes for each merge and restore.
- **Left:** The merge still waits where no note holds: for a resolve from before the finalize, one that a later resolve by the same rollback followed, a write with `resolves` that declares an archived version of its own key, and most cases in which either rollback undoes reverts.
- **Test:** `TestARecentConflictOverAnOldResolveCanBeMerged` and its neighbours, in internal/verify/sim. `TestAResolveOfAnOldConflictHidesNoRecentOne` has format 3. `TestARecentConflictOverAWriteThatResolvedAnOldOneCanBeMerged` shows what is left, and is expected to fail. A build that also followed history agreed with all 259 notes that it met in the specification's random resolves.
