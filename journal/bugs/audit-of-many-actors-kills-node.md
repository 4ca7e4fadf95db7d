# Sixty audits with a long list of actors killed a node

- **Found by:** A model tester, on a build between releases.
- **How it showed:** With 96 groups, 60 audits at once, each of 10,000 actors, ran a node of 3 GiB out of memory. None was refused.
- **Cause:** A fan-out encodes, decodes and compiles its filter once for each group, all at once, and the caller's share counted it once.
- **Fix:** In `route`, requests of over 1 KiB go to a node in waves, and queue for memory on the sender, on a relay and on the node that runs them. A call keeps its place from its first wave to its last: when each wave queued, all 60 audits were still running after 40 s.
- **Cost:** A node runs 4 to 26 requests of a megabyte at once for each kind of call. A read that has queued for 10 s gets `overloaded`. Small requests, and reads and writes of records, are as before.
- **Test:** `TestFewCopiesOfALargeFilterAreUnpackedAtOnce` in `node`, and `waves_test.go` in `route`.
