# One flipped bit in `signin` hid later revocations

- **Found by** a model tester.
- **Showed:** A node whose saved version had become years too high accepted a revoked token, and passed its copy to others.
- **Cause:** The file had no checksum, and nobody sends a policy to a node that claims a later one.
- **Fix:** The file has a checksum, and a damaged one is fetched again. A file of format 1 is adopted under the lowest version, so any answer replaces it, and it is never passed on.
- **Cost:** The file's first line has a second word.
- **Test:** `TestEveryFlippedBitOfTheFileIsNoticed` and `TestAWrongVersionInTheSavedPolicyHidesNoRevocation`.
