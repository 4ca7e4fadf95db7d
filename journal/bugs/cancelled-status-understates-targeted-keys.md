# A cancelled status understated the keys

- **Found by:** A tester (a model).
- **How it shows:** It said "80000 changes to 3800 keys" of a job that had changed 80,000.
- **Cause:** The line joined the targets, which are final, to the keys that were decided.
- **Fix:** Until every shard is done it says that only so many were decided.
- **Cost:** None.
- **Tests:** `cli.TestACancelledStatusDoesNotTakeTheDecidedKeysForAll`.
