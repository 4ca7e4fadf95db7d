# A token limited to prefixes saw any rollback's reason and counts

- **Found by:** a model, in the manual.
- **Cause:** only the selector and the actors' names were hidden. A reason is free text about other keys, and counts tell their number.
- **Fix:** unless the token could control the rollback, its status is rebuilt from a short list of fields, so that a new field is hidden by default. `counts` is absent, since zeros would say that nothing is open. The command line takes its exit code from the conflicts that the token can list.
- **Cost:** for such a token, the status of an undo also reads that of the rollback which it undoes.
- **Test:** `TestAStatusTellsNothingOfKeysOutsideThePrefixes` in internal/api/service; `reverts.txtar` in internal/tools/cli.
