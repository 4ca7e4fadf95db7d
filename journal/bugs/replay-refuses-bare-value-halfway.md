# A replay passed its check, and then refused a row

- **Found by:** A model tester, on a running cluster.
- **How it shows:** A table for `import --replay` puts an object, and 2,000 rows later a number under the same key. Every other row was written, and that one failed. With the two rows close together, both were written.
- **Cause:** The guard against [a bare value](formula-zero-replaces-record.md) ran again while writing, and saw the replay's own object if an earlier batch had written it.
- **Fix:** A replay's rows are compared only with the records as the check found them. With `--skip-bad-rows`, where each row fails alone, they are still compared as they are written.
- **Test:** `importer.TestAReplayThatPassesTheCheckMayReplaceItsOwnObject`.
