# `import --dry-run` passed rows that the import refuses

- **Found:** a model tester's dry run passed a system key, writes with no condition, and an overlong run and reason.
- **Cause:** the dry run had its own short list of checks.
- **Fix:** it calls the node's checks (`service.CheckWrite`), reads each record, and asks the leader's rule what would become of the row (`records.Foresee`). It still cannot tell whether the token may write, or the actor is suspended.
- **Cost:** a dry run reads the records, so it is slower and needs the role `reader`.
- **Test:** `TestADryRunJudgesRowsAsTheImportDoes` in internal/tools/importer.
