# After a rollback was undone, its conflicts still said that good values may be wrong

- **Found by:** a model tester.
- **Cause:** undoing a rollback brings its targets back and leaves its conflict list alone, and nothing said so.
- **Fix:** the status's warning, the command line, and the console's pages of records and conflicts say that it was undone, and offer a bulk `keep`. Closing them unasked would be wrong where the undo is partial, or is only a step before a better rollback.
- **Cost:** a record's page reads the status of each rollback that marks it.
- **Test:** `TestTheConflictsOfAnUndoneRollbackCanBeClosed` in internal/api/console; `reverts.txtar` in internal/tools/cli.
