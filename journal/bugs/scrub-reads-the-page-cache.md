# The scrub checked the page cache

- **Found by** a model tester, on release 0.1.0.
- **Showed as** a byte that was changed beneath the file system passing the scrub and `verify`.
- **Cause:** they read directly only in a store larger than the memory, and rows through two caches.
- **Fix:** segments are always checked by direct reads, or after their pages have been dropped. Pebble's tables are dropped from the page cache and checked with a reader of their own.
- **Cost:** the daily scrub reads the whole store from the disk.
- **Tests:** `TestCheckReadsTheDiskAndNotTheCache`, `TestCheckTablesSeesPastTheCache`.
