# A transaction's scans were copied for each write before its size was checked

- **Found by:** A model tester.
- **How it showed:** Twenty transactions of 1.5 MB, each with 128 writes and 500 scans, killed a node of 3 GiB. In a partition, one alone got `outcome_unknown`.
- **Cause:** Only leaders checked the size, after the node that was called had encoded 190 MB. A message to a leader was bounded by its values alone.
- **Fix:** Package `footprint` measures a transaction, and the node that is called refuses one that would be too large even if none of its records existed. Messages are bounded by their encoded size. A transaction's shared reads are checked once for each 1,000 that its writes add, and not for each write.
- **Cost:** Such a transaction is `too_large` even if one of its conditions would have failed too.
- **Tests:** `sim.TestATransactionWithTooManyScansIsRefusedBeforeItIsBuilt` and `records.TestALeaderIsSentFewTransactionsWhoseWritesShareLongScans`. `sim.TestLimitSeeds` combines the limits at random, and then undoes, resolves, reads and restores what was accepted.
