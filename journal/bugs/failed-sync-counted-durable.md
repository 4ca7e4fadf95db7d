# A frame whose sync had failed counted as durable

- **Found by** a model tester, on release 0.1.0.
- **Showed as** 80 acknowledged writes gone after one failed write, a restart and a power cut.
- **Cause:** Linux takes a page that it failed to write for clean, so the next start read the frame from the cache, and its sync wrote nothing.
- **Fix:** this was fixed before the round: a start writes the log's last frame again. The script passes.
- **Test:** `TestAFailedSyncIsNotDurableAfterARestart`.
