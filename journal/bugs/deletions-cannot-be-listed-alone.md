# A plan's deletions cannot be listed alone

Fixed.

- **Found by:** A model tester. A plan counted its deletions and showed a few, and the rest were marks in the list of all its keys.
- **Fix:** `deleted=true`, `--deleted`, and a choice in the console. The node that is called does the filtering, so it works beside groups of 0.4.0. It asks for twice as many keys each round, up to 10,000.
- **Turned down:** A fourth outcome, as a deletion is also `reverted`, and counted so. Filtering in the groups would send less, but they read the same rows and decisions.
- **A wrong guess:** That a node of 0.4.0 would ignore the new field over gRPC, so the command line filtered again. A mixed cluster showed that it refuses the request as `invalid`, and that code went.
- **Tests:** `rollback.TestFewDeletionsAmongManyKeysAreListedInFewRounds`, the command line's `reverts.txtar`, and the console's `fates_test.go`.
