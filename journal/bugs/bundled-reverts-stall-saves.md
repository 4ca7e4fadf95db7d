# The undo of large indexed records stalled saves for seconds

- **Found by:** A model tester.
- **How it showed:** While 250 transactions on records of 280 KB under 16 indexes were undone, another key's save took up to 5.3 s.
- **Cause:** A bundle had 512 keys of any size, and a group reads both values of each indexed key under its write lock.
- **Fix:** A bundle ends at 1.5 MiB of work, and that work counts towards what may be under way. The slowest save took 0.18 s.
- **Cost:** Such an undo takes more commits, and reads each value once more. It needs format 4. One unit is still one step, of up to 12 MiB.
- **Tests:** `sim.TestFewRevertsOfLargeIndexedRecordsShareAFragment`.
