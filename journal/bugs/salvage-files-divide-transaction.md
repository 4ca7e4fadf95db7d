# A transaction that lies in several nodes' salvages can come back in part

Open.

- **Found by:** A model tester, in [the fix for one file](salvage-import-divides-transaction.md).
- **How it showed:** On six nodes, two fenced nodes' salvages were imported with `--skip-bad-rows`. Ten of 20 transfers came back as the credit alone.
- **Cause:** A node salvages only its own groups, and its file does not say that a set has members elsewhere.
- **Fix to try:** Have rows name their transactions, with each one's size. Let an import take several files, join sets itself, and refuse one whose other members are neither in the files nor in the cluster.
- **Tests:** `importer.TestATransactionInTwoNodesSalvagesComesBackWholeOrNotAtAll`, which is expected to fail.
