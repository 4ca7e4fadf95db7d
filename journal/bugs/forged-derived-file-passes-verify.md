# A forged derived file changes answers while verify passes

- **Found by:** A model, by reading, after [a tester damaged such files](verify-passes-damaged-derived-files.md).
- **How it showed:** In tests of one store, with the checks that a replica makes for `verify`. It has not been run on a real cluster. Those checks passed, and gave the same history to hash, though:
  - with a forged part of the live state, a record of `000100` read as `999999`;
  - with a forged page of the index of reads, a look-up found 122 of 174 readers. A rollback finds its conflicts by such look-ups.
- **Cause:** Both are read in place of history, and only CRC-32C guards their contents. Whoever can write to a node's disk can compute that. `verify` compares neither with history. The scrub does so only for the live state above its floor.
- **Fix:** None, and none was tried. `verify` would have to build each kit and each part of the index again, from the archive too, and compare them.
- **Left:** All of it. It takes a deliberate edit on a node's disk, as ordinary damage fails the checksums. The edit does not alter stored history, but a client may write back the wrong value that it read.
- **Test:** `store.TestAForgedLivePartFailsVerifyOrChangesNoValue` and `store.TestAForgedIndexPartFailsVerifyOrHidesNoReader`, which are expected to fail. Neither shows the bug with the forgery left out.
