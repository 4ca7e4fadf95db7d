# `get` advised a conflict that did not exist

- **Found by:** A tester (a model).
- **How it shows:** For a record that a plan had marked and would simply revert, the advised `conflicts show` failed.
- **Cause:** Every mark was taken for a conflict.
- **Fix:** `get` and `scan` ask the list, and otherwise advise the rollback's status.
- **Cost:** One call for each mark that they name, for 2 s at most.
- **Tests:** testdata/guards.txtar in internal/tools/cli.
