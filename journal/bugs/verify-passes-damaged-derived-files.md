# verify said "Intact" over damaged files

- **Found by:** A model tester, who flipped a bit in, cut or deleted one file at a time under running nodes.
- **How it showed:** `verify` passed after most of those faults, except in the archive. Every audit afterwards was right, also after a kill of that node.
- **Cause:** There were three, and none makes the answer about history untrue.
  - A damaged segment was noticed, logged and mended from a peer before `verify` asked that replica again.
  - The live state and the index of reads are derived, and `verify` does not check them.
  - By their sizes, the catalogs described only segments that had left for the archive. Those entries are never read again. The entries of local segments are checked.
- **Fix:** No code changed. [The manual](../../docs/evidence.md#what-it-does-not-prove) now states the first two.
- **Since:** `verify` checks them too, as one that is forged with good checksums [could change answers](forged-derived-file-passes-verify.md).
- **Test:** `store.TestACheckOfTheFilesNoticesHarmToTheCatalogOfAnOpenStore`, which passed at once.
