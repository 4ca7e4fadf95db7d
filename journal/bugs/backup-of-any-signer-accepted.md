# A backup from any signer passed by default

- **Found:** a model read the manual for unsafe defaults.
- **How it showed:** with no `--signed-by`, `backup check` and `restore` took the key from the backup itself. Whoever could write to the place could put another history there, and it was called intact.
- **Fix:** both need `--signed-by` or `--any-signer`. The key may be given as a file, and `backup create` prints it. The refusal does not print the backup's own key, since pasting that would check nothing.
- **Rejected:** asking a running cluster for its key. Rehearsals would then pass without the copy that the real day needs.
- **Test:** `backup.txtar` in internal/tools/cli.
