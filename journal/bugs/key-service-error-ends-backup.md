# One error from the key service ended a backup

- **Found by:** A model tester.
- **How it showed:** A 503 during a renewal ended it at once, and the message blamed the bucket.
- **Cause:** The library does not repeat a request for keys.
- **Fix:** The old keys serve until their last minute. With none, the source is asked up to five times.
- **Test:** `shelf.TestKeysOutlastAFailureOfTheirSource`.
