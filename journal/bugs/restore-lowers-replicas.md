# A restore took five replicas down to three

- **Found by:** A model tester, on release 0.1.0.
- **How it showed:** A cluster of five replicas came back with three, and nothing said so.
- **Cause:** A backup did not record the number.
- **Fix:** The backup's checkpoint has it. A restore keeps five, refuses too few nodes unless given `--replicas`, and prints the number.
- **Cost:** None.
- **Test:** `TestARestoreKeepsFiveReplicas`.
