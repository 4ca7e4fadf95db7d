# An import writes part of a file that has a row which its token forbids

Open.

- **Found by:** A model tester.
- **How it showed:** A limited writer imported a good row, and one with an `actor`, a read outside its prefix, or `resolves`. The check passed, the first was written, and the second failed with exit code 1.
- **Cause:** The check judges a row's form as if the caller had every role. `resolve --from-file` also left a row's reads out of its check, which is fixed.
- **Fix to try:** Check rows against the caller's roles and prefixes. A provider's token does not state those, so a node has to.
- **Tests:** `importer.TestARowThatTheTokenForbidsStopsTheWholeFile`, which is expected to fail.
