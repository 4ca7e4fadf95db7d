# A restored cluster left changes to its nodes out of history

- **Found by** a model tester, who drained the same node before a backup and after the restore.
- **Cause.** The record's idempotency key was the node's name and the layout's version. A restore keeps retry records, and numbers layouts anew.
- **Fix.** The write is conditional and has no key. The record names its cluster, and one from another cluster always counts as older. It costs nothing more.
- **Test.** `TestARestoredClusterRecordsChangesToItsNodes`.
