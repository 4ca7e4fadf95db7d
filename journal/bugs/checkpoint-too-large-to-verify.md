# A checkpoint of many groups could not be verified

- **Found by:** A model tester, on release 0.1.0.
- **How it showed:** With 4,096 groups, `checkpoint create` signed 30 MB, which `verify` and `--previous` refused.
- **Cause:** The limit of 24 MiB was sized for 1,000 groups.
- **Fix:** The limit is 56 MiB, which holds 12 KB for each of the most groups that there can be. Checkpoints that were already signed verify too.
- **Cost:** None.
- **Test:** `TestACheckpointOfTheMostGroupsCanBeVerifiedAndExtended`.
