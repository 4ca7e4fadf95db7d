# An import held its rows' existing records in memory

- **Found by:** A model tester who read that fix.
- **How it showed:** A file of 202 KiB that named large records took 900 MiB.
- **Cause:** The fix for `import-rerun-revives-deleted` read a whole batch's records at once, and a batch is bounded by its rows' size.
- **Fix:** Records are read in slices, each sized by the bytes of the one before. A slice has at most 128 records, since large ones after small ones could still take 1.7 GiB.
- **Cost:** A batch of 2,000 rows takes 17 reads in turn. On three shared cores, `BenchmarkImport` gave 17,000 to 26,000 rows a second with that cap, and 17,000 to 37,000 without.
- **Test:** `TestABatchHoldsFewOfItsRecordsAtOnce`, which is of the new slicing and so has no run without it, the tester's script, and `TestLargeRecordsAfterSmallOnesAreNotAllHeld`.
