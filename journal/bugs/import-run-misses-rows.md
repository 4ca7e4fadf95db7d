# Rows with a run of their own escaped `import --run`

- **Found:** a model tester undid an import by its run, and 4 of its 10 records remained.
- **Cause:** a row's `run` silently beat the flag, and so did its `actor`.
- **Fix:** a row whose `run` or `actor` differs from `--run` or `--as` fails. An `op` row that finds its record taken is no longer told to use `--overwrite`, which does not apply to it.
- **Cost:** such files need the field or the flag removed.
- **Test:** `TestARowCannotLeaveTheImportsRunOrActor` in internal/tools/intake, and `reimport.txtar` in internal/tools/cli.
