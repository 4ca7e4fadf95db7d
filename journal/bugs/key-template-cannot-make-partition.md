# A key template could not make a partition's key

- **Found by:** A model tester, with a script.
- **How it shows:** No spelling wrote a brace. `account/{customer}/{kind}`, which looks like the manual's keys, wrote `account/c42/cash`, in no partition, and history cannot move.
- **Cause:** Templates had no escape, and the import did not know the partitions.
- **Fix:** `{{` and `}}` are braces, as in Python and Rust. By that rule `{{customer}}` would put every row in one partition called `customer`, so doubled braces must hold a field. A key that is built under a partitioned prefix must have a braced part. Whole keys from one column are taken as they are.
- **Test:** `intake.TestATemplateMakesAPartitionsBraces`, and testdata/transact.txtar in internal/tools/cli.
