# A filter from a summary's first time missed the first change

- **Found by:** A model tester, on a running cluster.
- **How it shows:** `audit --summary --prefix …` shows when an actor's first change was. If that was in a transaction with a key outside the filter, the time could be after the commit, so an audit or a rollback `--from` it left the transaction out.
- **Cause:** `first` was the change's version, and filters go by commit times.
- **Fix:** A change that is counted by itself begins at its commit time. That is so for every summary with keys, a prefix or fields. The stored counts still have versions. They count whole transactions, whose lowest version is the commit time, so they differ only where one transaction has several actors or runs. To close that, each stored count would need a commit time too.
- **Test:** testdata/commits.txtar in internal/tools/cli.
