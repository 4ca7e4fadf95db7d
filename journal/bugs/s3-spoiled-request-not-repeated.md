# Some passing faults of S3 failed a backup at once

- **Found by:** A model tester, on release 0.1.0.
- **How it showed:** A listing or an error that broke off, `BadDigest`, `IncompleteBody` and a 409 each failed the command.
- **Cause:** The library repeats none of them.
- **Fix:** Each gets five tries.
- **Cost:** None.
- **Test:** `TestARequestThatWasSpoiledOnItsWayIsRepeated`.
