# One audit page over changes with many reads killed a node

- **Found by:** A model tester, on release 0.1.0.
- **How it showed:** A page of changes that each declared 1,000 long keys took gigabytes, on the replicas that were hedged to as well.
- **Cause:** There were two. Every wanted change was read and converted before its bytes were counted. And each match's key was a part of its whole record, which it kept in memory.
- **Fix:** `buildRows` reads each change inside the loop that counts bytes, and the search copies each key. With only the first, the tester's script killed nodes in three runs of four, and peaked at 2.2 GiB in the other. With both, its one run peaked at 584 MiB.
- **Cost:** One small copy for each match. Not timed.
- **Test:** `TestAnAuditOfChangesWithManyReadsTakesBoundedMemory` in `internal/api/service`: the heap grows by under 10 MiB, and by 257 without the copy.
