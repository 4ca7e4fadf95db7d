# Reads that named many deep fields killed a node

- **Found by:** A model tester.
- **How it showed:** 150 reads at once, each naming 1,000 fields of 511 levels, killed a node of 3 GiB.
- **Cause:** A projection was a tree with a node for each level of each name, built again for each group. It took 41 MB for 1 MB of names.
- **Fix:** A projection is a sorted list of paths, which is no larger than the names. The caller's share counts each group's copies of those.
- **Cost:** Such reads get `overloaded` sooner. A projection's speed was not measured.
- **Tests:** `jsondoc.TestAProjectionTakesLittleMoreMemoryThanItsNames` and `sim.TestEachGroupsCopyOfAReadsFieldsCountsInTheShare`.
