# The status of a read-only cluster read as healthy

- **Found by** a tester (a model).
- **Showed:** After `backup create --final` every change failed. The status said that all shards had a leader, and nothing more.
- **Cause:** No advice looked at the order to be read-only.
- **Fix:** The first line of advice says so, and how to reopen. The node goes by its own replicas, or with none by the record, so no message changes.
- **Cost:** None.
- **Test:** `backup.TestAClusterStaysReadOnlyThroughRestartsAndSplitsUntilItIsReopened`.
