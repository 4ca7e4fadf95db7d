# A replay of work that scans ran nodes out of memory

- **Found by:** a tester (a model).
- **Showed:** 5,000 steps each scanned 2,000 rows, and two of three nodes died.
- **Cause:** Every step held its rows and its call at once, counted by their size on the wire or not at all.
- **Fix:** Only one page of calls is built at a time, rows count at their decoded size, and a step that is done drops them. [The design](../replay-only-conflicts.md) has the reasons.
- **Cost:** None known.
- **Test:** `replay.TestAReplayStaysWithinItsMemory`.
