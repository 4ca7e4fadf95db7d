# A transaction that lay in several nodes' salvages came back in part

- **Found by:** A model tester, in [the fix for one file](salvage-import-divides-transaction.md).
- **How it showed:** On six nodes, two fenced nodes' salvages were imported with `--skip-bad-rows`. Ten of 20 transfers came back as the credit alone. Another tester saw the same on three nodes, where a member was still only a lock when they died.
- **Cause:** A node salvages only its own groups, and its file does not say that a set has members elsewhere.
- **Fix:** A salvaged change has its transaction's size. A transaction that is not whole is held back, with all that followed it on its keys, in rows that an import refuses. `recant cluster salvage` runs the same code over several nodes' histories, and counts the changes that the cluster has kept. Joining rows in the import was the other option, but a row has only a key's last state, so one unfinished transfer would have failed every transfer that shares an account with it.
- **Cost:** One more command, even for the lost half of a torn transaction. Files that 0.3.0 wrote have no sizes, so their transactions are held back. At first they passed as whole, which another model tester found. Then such a file hid the size that a newer one gave for the same change, if it was read first. Now every copy counts. A kept change counts even if it has been undone since.
- **Tests:** `importer.TestATransactionInTwoNodesSalvagesComesBackWholeOrNotAtAll`, `salvage.TestWhatFollowsAPartOfATransactionIsHeldBackWithIt`, `salvage.TestAnyFileMayGiveATransactionsSize`, and `standin.txtar` in internal/tools/cli.
