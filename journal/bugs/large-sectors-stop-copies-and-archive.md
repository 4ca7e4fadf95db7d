# On a disk with large sectors, a full-grown node took no copies and archived nothing

- **Found by:** A model tester.
- **How it showed:** With 16 KiB sectors, every write of a live part failed with `invalid argument` once the store had outgrown its memory.
- **Cause:** Those writes bypass the cache, are padded to 4 KiB, and had no other way.
- **Fix:** A writer whose direct write is refused goes through the cache, as the log does. The probe for a hung disk reads 64 KiB, so that it reaches such a disk too.
- **Cost:** On those disks, live parts take room in the page cache.
- **Tests:** `direct.TestAWriterGoesThroughTheCacheIfDirectWritesAreRefused`. The probe's size has no test.
