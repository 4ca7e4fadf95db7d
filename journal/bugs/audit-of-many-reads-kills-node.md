# One audit page over changes with many reads killed a node

- **Found by:** A model tester, on release 0.1.0.
- **How it showed:** A page of changes that each declared 1,000 long keys took gigabytes, on the replicas that were hedged to as well.
- **Cause:** Every wanted change was read and converted before its bytes were counted.
- **Fix:** `buildRows` reads each change inside the loop that counts bytes, and stops at the page's room. This came with the bounds on large reads.
- **Cost:** None.
- **Test:** The tester's script passes. `TestAPageEndsBeforeTheRowThatWouldPassItsBytes` and `TestAFloodOfLargeReadsTakesBoundedMemory` hold the same bound for large values; no test has large lists of reads.
