# An import reported rows as unchanged, and its delayed attempt then overwrote edits

- **Found:** a model tester made one connection 8 s slow. The import exited 0 with 20 rows unchanged, and its first attempt then erased 20 payments.
- **Cause:** a node forgot that it had rejected a write, so the late attempt was judged afresh. The client called that an unknown outcome, and the importer asked again under a new key and believed the answer.
- **Fix:** nodes now remember a rejection under the write's key, so the late attempt gets the same answer. The importer no longer asks again (see import-applies-row-twice.md).
- **Cost:** a row of `--overwrite` that is unchanged leaves a row in the table of outcomes for some minutes.
- **Test:** `TestARowReportedUnchangedIsNotWrittenByALateAttempt` in internal/tools/importer.
