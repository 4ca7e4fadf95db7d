# `recant conflicts show` was `forbidden` for a resolver

- **Found by** a model tester.
- **Showed:** The command failed without `--json`.
- **Cause:** It read each flagged change's earlier value with an auditor's call.
- **Fix:** It takes earlier values from the conflict's own records, and shows the value that a change left if it may not read the one before.
- **Cost:** None.
- **Test:** `resolve.txtar` in `internal/tools/cli`.
