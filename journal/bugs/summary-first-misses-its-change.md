# A filter from a summary's first time missed the first change

- **Found by:** A model tester, on a running cluster.
- **How it shows:** `audit --summary --prefix …` shows when an actor's first change was. If that was in a transaction with a key outside the filter, the time could be after the commit, so an audit or a rollback `--from` it left the transaction out.
- **Cause:** `first` was the change's version, and filters go by commit times. So was a record's `time`.
- **Fix:** A change that is counted by itself begins at its commit time. From format 5 a stored count also says how much earlier its changes committed, and a record has its commit time. Each revision held that already, so the cache of values grew by 8 bytes an entry and no file changed for it.
- **Left:** Counts that were stored before the finalize have only versions. They differ only where one transaction has several actors or runs, as its lowest version is its commit time. Counting them again would read the whole archive.
- **Also weighed:** Looking for transactions in flight at each name's first version, when a summary is asked for. That reads a block for each name in each group, which the stored counts are there to avoid.
- **Tests:** testdata/commits.txtar in internal/tools/cli, and `audit.TestAnActorsFirstIsItsEarliestCommit`.
