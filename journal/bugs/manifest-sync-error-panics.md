# A failed sync of Pebble's manifest was a panic

- **Found by** a model tester, on release 0.1.0.
- **Showed as** a dump of goroutines and exit 2. Nothing was lost.
- **Cause:** Pebble reports it through a logger's `Fatalf`, which must not return.
- **Fix:** it prints one line and exits with 1, as a failed write of the log does.
- **Cost:** none.
- **Test:** `TestAFailedSyncOfTheManifestEndsTheProcessWithOneLine`.
