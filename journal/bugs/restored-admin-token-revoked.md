# A restored cluster refused its only token

- **Found by:** A model tester, on release 0.1.0.
- **How it showed:** `admin` had been revoked in the old cluster, at a time that the restoring machine's clock had not reached.
- **Cause:** The new token was dated by that clock, and the backup's revocations still apply.
- **Fix:** The token is dated no earlier than the backup's cut.
- **Cost:** None.
- **Test:** `TestARevocationInTheBackupDoesNotCoverTheNewToken`.
