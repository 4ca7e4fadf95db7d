# verify passed with the archive's bundles gone

- **Found by** a model tester, during this round.
- **Showed as** "Intact" after every bundle had been deleted.
- **Cause:** it read the chunks that an earlier reader had left in the archive's cache.
- **Fix:** a replica empties that cache as its verification begins.
- **Cost:** other readers of the archive fetch their chunks again.
- **Test:** `TestVerifyReadsTheArchiveAgain`.
