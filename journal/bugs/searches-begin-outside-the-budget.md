# A search of history began without a turn, so audits could starve saves

- **Found by:** A model developer, while looking for why [the raced drill collapses](drill-collapses-under-race-detector.md).
- **How it showed:** Under the race detector on two cores, with 24 groups, 400 changes and 20 audits a second, saves fell to 0 to 28 a second. With 2 audits a second the drill finished. No answer was wrong.
- **Cause:** A group asked for its first turn only once it had found its first change. So its seeks in the index ran at once, level with people's saves, and a search that matched nothing never queued.
  Nor did it count towards [a caller's line of pages](audits-pile-up-and-starve-the-node.md). In each 10 s, a node's searches took about 1.9 s of CPU besides the detector's, and were charged under 0.3 s.
- **Fix:** `Matcher.Candidates` takes a turn before it seeks. Audits, summaries and rollbacks all search through it. The same drill then finished, in one run, with its rollback in 14 s.
- **Cost:** A group with no match now waits for one turn. What that adds to a first page under load was not measured.
- **Test:** `audit.TestASearchThatFindsNothingStillNeedsATurn`.
