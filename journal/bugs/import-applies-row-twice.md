# An import wrote its rows a second time, over later edits

- **Found:** a model tester cut a balancer for 20 s just after it had passed the rows on. The import exited 0 with 40 changes for 20 rows, and a clerk's payments were gone.
- **Cause:** a row with an unknown outcome was sent again in a new call, and so under a new idempotency key.
- **Fix:** each row is sent in one call. An outcome that is still unknown after `--retry-for` stops the import.
- **Cost:** an outage stops an import after one `--retry-for`, not two. Against nodes of 0.1.0, a rejection that follows a lost reply stops it too.
- **Test:** `TestARowWhoseReplyIsLostForGoodIsNotWrittenAgain` in internal/tools/importer.
