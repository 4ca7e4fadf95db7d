# An import held its rows' existing records in memory

- **Found by:** A model tester who read that fix.
- **How it showed:** A file of 202 KiB that named large records took 900 MiB.
- **Cause:** The fix for `import-rerun-revives-deleted` read a whole batch's records at once, and a batch is bounded by its rows' size.
- **Fix:** Records are read in slices, each sized by the bytes of the one before.
- **Cost:** Two more reads for each batch. A run of large records after small ones can still make one slice large.
- **Test:** `TestABatchHoldsFewOfItsRecordsAtOnce`, which is of the new slicing and so has no run without it, and the tester's script.
