# Running an import again brought back deleted records

- **Found:** a model tester deleted 10 of 100 imported policies and reran the command. All 10 came back, with exit 0.
- **Cause:** a plain creation succeeds on a deleted record.
- **Fix:** the importer reads a batch's records first. A deleted one fails its row, unless `--recreate` is given or history shows that a rollback undid its creation. A live one is judged without a write, so a deletion just after the read is safe too. A creation carries the condition `if_new`, which covers a record that is created and deleted between the read and the write.
- **Cost:** one read for each batch of creations. After a rollback, a token without the role `auditor` needs `--recreate`. Nodes of 0.1.0 refuse the new condition, so they must be upgraded before the importer.
- **Test:** `TestARerunLeavesDeletedRecordsDeleted`, `TestARecordDeletedDuringARerunStaysDeleted` and `TestARecordThatComesAndGoesDuringAnImportStaysDeleted` in internal/tools/importer.
