# Batches of tiny transactions filled the heap, and nobody was answered

- **Found by:** A model tester.
- **How it showed:** 256 workers each sent 5,000 transactions of two bytes. Nodes passed their heap's limit, and another caller's save waited over 10 s.
- **Cause:** Each transaction across groups waits in a goroutine of its own. That is about 14 KB, for which the share counted about 250 bytes.
- **Fix:** The share counts 12 KiB for each, and 768 bytes for each key. The same load peaks at 417 MiB, not 1.8 GiB.
- **Cost:** A job gets `overloaded` sooner: a caller can have about four such batches on a node. Past about 4,500 transactions, the rest of a batch waits for earlier ones to end, even if those wait for a lost shard.
- **Tests:** `sim.TestWaitingTransactionsStayWithinTheirCallersShare`.
