# An import wrote part of a file that had a row which its token forbids

- **Found by:** A model tester.
- **How it showed:** A limited writer imported a good row, and one with an `actor`, a read outside its prefix, or `resolves`. The check passed, the first was written, and the second failed with exit code 1.
- **Cause:** The check judged a row's form as if the caller had every role. `resolve --from-file` did too, and left a row's reads out.
- **Fix:** A provider's token does not state its roles and prefixes, so a node gives them with its routes, over gRPC. Both commands check rows against those, with the nodes' own code.
- **Cost:** One more call. Through a node of an earlier release, the check is as it was.
- **Test:** `importer.TestARowThatTheTokenForbidsStopsTheWholeFile`.
